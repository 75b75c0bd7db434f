# After an old backup's restore, a lost disk's revocations were ignored

**Found by** the attempt to break the restore fixes.

**How it showed.** A site was upgraded, revoked a token, lost every disk, and was restored from the old release's backup with `--trust-tokens`. A lost disk turned up and stopped serving, but the token still worked.

**Cause.** A token's revocation is taken only from the same cluster, or from one whose place this has taken. Such a backup [names its cluster `Unnamed`](bug-new-backup-that-names-no-cluster.md), and the lost disk gave only its identity.

**Fix.** A server whose cluster may be `Unnamed` sends its revocations under that name too. The rule is the one that stops the disk, and neither the receiver nor the link changes.

**Test.** `TestUpgradedDiskThatTurnsUpEndsATokenThatAnOldBackupRevived`. `TestTokenRevokedInARehearsalStaysGoodAtTheSite` still holds.

**Cost.** A spare that has run the old release cannot be told from a lost disk. If it is brought unemptied into a site that was restored from an old backup, what it has revoked is revoked there.
