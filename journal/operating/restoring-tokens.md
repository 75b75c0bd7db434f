# Restoring tokens

**Problem.** After the loss of every disk, `restore --trust-tokens` revived a token that had been revoked after the backup. We had [shown](../bugs/bug-40-gaps-in-credentials.md) that nothing which survives can tell that run from one with no revocation,
and stopped there. But that excuses a leak only if no behaviour is safe in both runs, and one is: trust no secret in a backup.

| option | what it costs |
| --- | --- |
| The operator names the tokens to trust, as before | It rests on a person's memory on the worst day, and scripts used `'*'`. |
| Restore no tokens, the old default | It is safe, but up to 10,000 names, roles and budgets must be typed again. |
| Bring them back locked, with a command that gives one a secret | It needs a new state of tokens, and so a new format of the log. |
| **Bring them back with new secrets, in the restore's reply** | Every client needs its new secret after a total loss. |

These were weighed by reasoning. A revoked token's name can come back, but only the administrator has seen its secret.

A name that the cluster has is left alone. So a restore on a live cluster locks nobody out, and a second restore does not undo the secrets that the first handed out.

We thought of also recording the backup's secrets as revoked. That adds nothing, since the new cluster does not know them. And a backup taken from a rehearsal would then have revoked every token of the real site.

A lost disk that turns up still passes its revocations on, since a cluster that an earlier release restored may hold the old secrets.

**Test.** `TestRestoreRevivesNoRevokedToken` revokes a token after a backup, empties the disk and restores. No old secret works, and every new one does.
