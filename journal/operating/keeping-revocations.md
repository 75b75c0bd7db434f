# Keeping revocations

**Problem.** A server believed its credentials folder. Copying an older one back, as a configuration tool does, revived a replaced administrator's token at once, and a revoked station after a restart.

Each server now puts the revocations that it reads into the registry, where the set only grows. It also reads them from its own log before it has a leader, and a backup carries them.
An old or uncommitted log is safe to believe here, since nothing is ever unrevoked.

The token was the hard part, because its file held one hash and no order. These were weighed by reasoning:

| how to know that a token was replaced | why or why not |
| --- | --- |
| A server sees the file change | It cannot tell forwards from backwards. Given the first and third tokens and then an old copy with the second, it would revoke the third. |
| The registry pins the first hash that it sees | A new authority, or two servers with different files, locks everyone out. |
| The hash goes in the signed `revoked.pem` | The manual said to copy only `admin-token.sha256`, so those who followed it would revoke nothing. |
| **That file lists every earlier hash** | It needs no new step. Tokens replaced by an earlier release are not in it. |

**A backup from a restarted survivor** is read from its log into a separate registry. Loading the log into the live one at the start was simpler,
but an old disk would then accept revoked tokens and refuse queries from an old inventory. So that server takes only the first administrator's token.
