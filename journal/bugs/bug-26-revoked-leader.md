# A revoked server that led the registry was never cut off

**Found by** the check of the guards.

**How it showed.** The leader was revoked, and one other server given the list. 30 s later the third still followed it, and took a token that was added through it.

**Cause.** A revocation spread only through the leader, which the server that knew of it would no longer talk to.

**Fix.** Twice a second each server tells the others of the revocations that are not in its registry, or of all while it has no leader. They drop the leader, elect another, and log them.

**Test.** `TestRevokedLeaderIsCutOffOnceOneServerIsTold`.
