# A large state could not be sent to a server, or restored

**Found by** the checks of the operator's tools and of the guards.

**How it showed.** From 64 MiB no server rejoined, and a blackout was final. Patches took the state past its stated limit. A file of 96 MiB gave a backup that `restore` refused.

**Cause.** A snapshot was one message, whose offer was dropped behind it by a full queue, and which could not exceed 256 MiB. A backup had the limit of an inventory file, though JSON takes up to six bytes for one.

**Fix.** A snapshot travels in parts with receipts, so it has no limit, and a cluster that is already too large recovers. `restore` takes 1,792 MiB, which covers the worst backup of any allowed inventory.
A patch may not grow the inventory's text past 256 MiB, and may always shrink it. The limit is on text because the stored form keeps a repeated value once, and a backup does not.
Marks of service are not checked, since one must never be refused. `backup` fails, and keeps the file, if it is too large all the same.

**A second fault.** With the limit raised, a restore of 363 MiB on three busy servers still failed four times in five: the leader stood still for long enough to lose the lead.
The runtime cannot interrupt one large copy, and a collection waits for it with everything else stopped. Backups are now encoded and summed a line at a time, a long body is read into one buffer,
and a forwarded one travels in pieces. It then succeeded eight times in eight. No test times this, and no backup above that size has been tried.

**Tests.** `TestBackupIsEncodedAsEarlierReleasesDid`, `TestLongCallArrivesWhole`, `TestLargeSnapshotCrossesAnyLinkAboutOnce`, `TestBackupMayBeLargerThanAnInventoryFile`, `TestPatchCannotGrowTheInventoryPastItsLimit`.

**Cost.** The link between servers changes. Each patch adds up the inventory's text. A restore holds several copies of its file in memory.
