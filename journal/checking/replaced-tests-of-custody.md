# Replaced tests of custody

A tester who wrote none of these changes compared each test with its successor.

| old test | successor | verdict |
| --- | --- | --- |
| `TestStartElsewhereWaitsForItsRivalButNotForEver` | `TestStartElsewhereWaitsForItsRivalToLetGoOrForItsLease`, `TestSecondStartWaitsForOneThatIsCutOff`, `TestStartOnTheSameMachineWaitsJustWhileTheOtherRuns` | As strict. The first half is unchanged. The second demanded a takeover from a silent holder, which is the bug. Each new wait is checked to end within 4 s of its evidence, and `TestLingeringLinkDoesNotUndoTheOperatorsWord` has the holder that stays linked. |
| `TestStartElsewhereReadsWhatNeverMovedWhileTheRestWaits` | `TestStartElsewhereWaitsWithTheDevicesThatHaveMoved` | As strict. The moved device's wait and both releases keep their limits. That the other device now waits too is a recorded cost. |
| `TestHolderLearnsOfAStandbyThatItDidNotMeetAtItsStart` | The same, with the operator's word | As strict. Only its setting up differs. |
| `TestKnownBugSecondStartReadsBesideOneThatIsCutOff` | `TestSecondStartWaitsForOneThatIsCutOff` | Stricter. |
| `TestSavingsOfReadsSpareAFlashDisk` | `TestReadingsAreWrittenEachSecondAndSyncedInTen` | Its count is exact, but it allows 8,640 syncs a day where the old allowed 168. That is the fix's recorded cost, so the old limit cannot come back. |
| `TestFirstReadingIsSavedWhileItsProcessRuns` | `TestReadingsAreSavedWhileTheirProcessRuns` | Stricter. |
| `TestEachStartHasAFirstReadToSave` | `TestReadingsAreSavedWhileTheirProcessRuns` | **Weaker.** The successor has one start. Both packages passed when a start that had recalled a reading never saved another. `TestEachStartSavesItsOwnRead` fails for that. |
| `TestKnownBugJumpDuringAPowerCutIsExcusedByTheTimeSinceASaving` | `TestKnownBugPowerCutLosesTheReadingsSinceTheLastSync`, and the case `jump-after-a-long-run-and-a-crash-is-seen` | As strict. The old one also checked an orderly stop. `TestJumpAcrossARestartIsFoundUnlessTheTimeExplainsIt` does that, and failed when saved readings were ignored. |

## What held on real processes

- An upgrade of three servers and two field processes, one at a time, from the last release and from the build before these changes. It had crashes and moves on the way, went back, and then went up again and raised the level.
- A standby pair through a cut, a blackout and a restore.
- A restore after a station had moved away and back, and a restore of the last release's backup with a raise and a move.
- Restarts on a field disk that takes no write, and while the servers' disks take none. There the first restart took 2.4 s, and each that came just after another took 7 s, since it waits for the earlier loan.

The packaged service and the image were only read. The unit allows the socket that marks a start, and both keep the device folder in a place that lasts.
