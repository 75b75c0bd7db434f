# A lone server's folder was put back, and its record admitted no gap

**Found by** the check of the earlier fix (`lone-folder-put-back-hides-a-hole`). Some 300 replies were missing from a search that claimed to be whole.

**Cause.** Only other servers could tell a folder which starts it lacked.

**Fix.** A stop writes its time into the file that it renames. No copy can keep a file's time of change, so a later one shows that the folder was put back. The time since that stop is then a gap.
Making every stop a gap would have called each restarted server's record damaged.

**Test.** `TestOnlyAFolderThatWasPutBackHasAGapSinceItsStop`, which was seen to fail without the fix.

**Cost.** Copying a current folder to another disk, or changing its owner, also makes a gap of that one stop.

**Left.** A snapshot of a whole disk keeps the time of change. So does a copy that was made within a second of the stop, and is later renamed into place.

## Two more ways to put a folder back

**Found by** a tester of the operator's tools.

| case | cause | fix |
| --- | --- | --- |
| `live-copy-put-back-hides-a-hole` | A crash's gap began at a file's time of modification, which `cp -r` makes the present. | It begins at the last record, or where the record began. |
| `original-folder-put-back-hides-a-hole` | Renaming a folder changes none of its files. | A folder whose own time of change differs from its time of modification, and is after the stop, counts as put back. |

**Tests.** `TestCopyOfARunningFolderHasAGapWhateverItsFilesTimes` and `TestFolderThatWasSetAsideHasAGapSinceItsStop`, both seen to fail.

**Left.** A folder shows nothing if the server ran meanwhile with another `--data`, or if a folder above it was renamed. Making a file in it before the start wipes the trace of a renaming.

## Two gaps where there was none

**Found by** the tester of that fix (`idle-crash-damages-sound-time`). A crash's gap began at the last record, even if an orderly stop had followed it. And any new time of change was taken for a renaming.

**Fix.** The gap begins no earlier than the stop that the file still holds. A renaming must have changed the folder above too, which a `chmod` does not.
See `TestGapOfACrashBeginsNoEarlierThanTheLastStop` and `TestNewModeOfAStoppedFolderIsNoGap`, which failed first. A recursive `chown` still looks just like a copy over the same files.

## Stations witness a snapshot

A station's witness names its group and epoch. If that group is not the present one, and no founder's disk had reached the epoch, the servers ran on other disks. Each whose own disk lacks it too makes a gap of its last stop.
See `TestStationTellsALoneServerOfAStartThatItsRecordLacks`, which failed first. It needs no clock and no new message.
Nothing is admitted until such a station is heard, or if the servers restart again before that.
