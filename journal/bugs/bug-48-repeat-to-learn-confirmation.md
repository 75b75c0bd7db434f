# Repeating a change did not always tell whether it was confirmed

**Found by** the check of the operator's tools.

**How it showed.** With a server away, a repeated `token revoke` or `question remove` exited 1, as it does once all is confirmed, and `member replace` exited 0.

**Cause.** Those results had no room for the servers that lack the change.

**Fix.** Changes of servers wait for every other disk, and name those that lag. A removal that finds nothing has the code `not_found_unconfirmed` while a server is away, and the command exits 3.
It stays an error, since a misspelt token must not look revoked. The server that is being added or moved is not waited for: the manual starts it afterwards.

**Test.** `TestHungDiskLeavesAChangeUnconfirmed`.
