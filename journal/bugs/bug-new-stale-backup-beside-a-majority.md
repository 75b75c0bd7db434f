# A stale backup was taken beside a healthy majority

**Found by** the check of the operator's tools.

**How it showed.** A script named all three servers and passed `--allow-stale`. One was cut off. A third of its backups came from that one, lacked an edit, replaced the good file and gave no warning.

**Cause.** The command asked the first server that answered, and the flag let any of them give its copy.

**Fix.** `backup` and `inventory export` first ask every server without the flag. Only then do they take a stale copy, and they say so.

**Test.** `TestStaleCopyIsTakenOnlyIfNoServerHasACurrentOne`.

**Cost.** Up to 1 s more for each server that hears no leader.
