# A restore forgot a move that its loser had missed

**Who found it.** The fix for [a restore that undid a move](a-restore-undid-a-move.md) left it as a known issue.

**How it showed.** The old process got its meters back, and polled beside a later one that was cut off. It had been stopped during an edit, or the meters had moved twice, or the servers had been rolled back and not restored. On real processes, a rollback gave 6 of 18 registers wrongly in one run of two.

**The causes.** A process was told of its heirs only while it had yet to let go. And only a tenure from a backup took notice of them, so a rollback did not, nor did a backup from before a station was first read.

**The fix.** The ledger keeps the ids of the sensors that have left a station until they are back, with the processes that have had it. Whenever one of those links, it is told where they are now.
Each heir is stamped with the cluster and the rollback that told of it, and a server takes notice of any with another stamp. After a rollback every holder counts as reading, as after a restore.

**What the new search found.** A process that had been assigned a station, but had not read it, was not told. An heir lacked a device that had been respelled. And the old holder's empty claim ended the mark of a restore before the rightful process had named its heirs.

**What it costs.** The ledger, and so each backup, keeps the ids of polled sensors that have moved or been retired. After a rollback, a move from a process that is stopped needs `bracket process stopped`.

**A lead that is no bug.** A standby keeps the heirs that it was told of, even once its holder has the devices back. After a restore it may then wait for one that is dead. That wait is named, and ends with the operator's word, like that for any dead heir.

**The tests.** `TestProcessLearnsWhereItsDevicesWentWheneverItIsLinked` has 28 forms, and `TestProcessThatHasStartedSinceTheLedgerWasSavedIsWaitedFor` two. `TestNoUnitHasTwoReadersWhateverTheSiteGoesBackTo` is the search, and `rollback-waits-for-a-later-reader` the case. For sound equipment there is `TestMeterThatComesBackLeavesNothingInTheLedger`.

**What is left** is an old process that has been away ever since the move. [Nothing affordable can tell it](a-process-that-is-cut-off-must-go-on-polling.md).
