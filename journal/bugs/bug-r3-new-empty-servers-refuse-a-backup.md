# Empty servers refused the backup of a site that had run on them

**Found by** a tester, as a lead. A site of 100,000 sensors ran with `GOMEMLIMIT=256MiB`, but could not be restored there.

**Cause.** The check of memory spares a site that is about as large already. Empty servers have no such proof, and the estimate is that of a replacement with its garbage.

**Fix.** Servers with no sensors take a backup of any size. They have nothing to lose, and a refusal leaves the site down.

**Test.** `TestEmptyServersTakeTheBackupOfASiteThatRanWithTheirMemory`, which failed first.

**Cost.** Empty servers that are truly too small now run out of memory in a restore, as they did in the last release.
