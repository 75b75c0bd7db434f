# A passing read error set a sound log aside

**Found by** the check of upkeep.

**How it showed.** One failed read at a lone server's start renamed its log as corrupt. Another at the next start put the new, empty log over that only copy.

**Cause.** Every error from walking the pages was called damage, and there was one name for a file that was set aside. bbolt also hides some failed reads behind "invalid database".

**Fix.** A system error stops the start. A file is corrupt only if all of it can be read and it looks damaged twice, and no file that was set aside is overwritten.
The folder now has a lock of its own, since two servers could both start on it while the log was being replaced.

**Tests.** `TestFailedReadIsNotTakenForDamage`, `TestEveryCorruptLogIsKept`, `TestFolderIsInUseWhileItsLogIsReplaced`.
