# A lone server's folder was put back, and its record admitted no gap

**Found by** the check of the earlier fix (`lone-folder-put-back-hides-a-hole`). Some 300 replies were missing from a search that claimed to be whole.

**Cause.** Only other servers could tell a folder which starts it lacked.

**Fix.** A stop writes its time into the file that it renames. No copy can keep a file's time of change, so a later one shows that the folder was put back. The time since that stop is then a gap.
Making every stop a gap would have called each restarted server's record damaged.

**Test.** `TestOnlyAFolderThatWasPutBackHasAGapSinceItsStop`, which was seen to fail without the fix.

**Cost.** Copying a current folder to another disk, or changing its owner, also makes a gap of that one stop.

**Left.** A snapshot of a whole disk keeps the time of change. So does a copy that was made within a second of the stop, and is later renamed into place.
