# A newer backup brought a revoked token back

**Found by** a tester of the operator's tools (`newer-backup-revives-a-revoked-token`). Monday's backup was restored, a token was revoked, and Tuesday's backup then gave it a new secret.

**Cause.** The revocations of a name are counted. The token had been renewed on Monday night, so both clusters had made its revocation number 0, and the backup seemed to know of the new one.

**Fix.** A revocation also leaves a mark with its cluster's identity. A restore leaves a token out if the backup lacks such a mark.

**Test.** `TestNewerBackupLeavesOutATokenThatWasRevokedAfterARestore`, which failed first. It costs one more fingerprint for each name that a cluster revokes.

## A newer backup's revocation ended nothing

This was a further lead. If Tuesday's backup had revoked the token, it stayed, since Monday's restore had given it a new secret.
A restored token now remembers its fingerprint in the backup, and ends if a later backup has revoked that and lacks the name. Going by the name alone would end a token that was added anew.
See `TestNewerBackupEndsARestoredTokenThatItHasRevoked`, which failed first. A token that an earlier release restored remembers nothing.

## Two rebuilds hid the revocation

This was a lead too. Each rebuild changes the secret, so the remembered fingerprint matched only if the newer backup came from the same cluster as the older.
The rule that leaves a token out now also runs the other way: a restored token ends if the backup lacks its name, and has a revocation of that name which the cluster lacks.
See `TestNewerBackupEndsARestoredTokenAfterTwoRebuilds`, of whose four forms two failed first.

It errs towards revoking, if two clusters gave one name to different tokens. The restore names what it revokes.
8a76d5be leaves no mark of the name, so its revocations still miss: `TestKnownBugEarlierReleasesRevocationMissesATokenAfterTwoRebuilds`. That needs each token's earlier fingerprints in the backup, whose checksum that release checks.

## A rollback used the marks again

**Found by** a tester of the operator's tools (`restore-after-rollback-revives-a-token`). A rollback keeps the cluster's identity, so a backup from the history that was given up had the very marks of a later revocation.

**Fix.** A revocation now has a random tag of 20 bits, in place of its cluster's identity. It lies among the revoked fingerprints, which every release keeps and backs up.
See `TestRevocationAfterARollbackIsNotTakenForOneThatWasGivenUp`, which failed first. A revocation takes six fingerprints where it took three, and two tags are the same once in a million.
