# A second reading of the tests that were replaced

A test that is replaced must be as strict as before. A reader who wrote none of them checked each test, judge, recording and case that changed after f69443de.
A verdict comes from reading, unless it names a run.

## Tests, judges and recordings

| what changed | verdict |
| --- | --- |
| `TestPatchMayBeAsLargeAsItsSiteCallsFor`, against `TestExportMayBeLargerThanOtherPatches` | As strict. Every old size is still tried. A 200 MiB patch that only begins like a small site's export is now refused, as the changelog says. |
| `TestGroupThatLosesItsSensorsStaysOnlyIfItsAlarmWasOn` | Stricter. It checks names and states, not just their number. |
| Three rows where the pattern `11.0` became `11.+` | As strict. `11.0` now keeps its meaning, and `11.+` still loses it. The old standing question was **put back**, as an edit that must pass. |
| `TestServerWithNoMajorityGivesTokensOnlyItsHealth` | Slightly weaker. All its checks came about 0.7 s later than before. Only `/metrics` and the status need its new wait. |
| `TestKnownBugServerThatIsCutOffHonoursARevokedToken` | Sound. It shows what is left, and a passing test has the rest. |
| `TestStationFromARehearsedRestoreStopsNoRunningCluster`, and the search's rehearsal | **Narrower.** The old witness, which names no group, now stops the site. That is a stated cost of the fix, but no test showed it. It was **added** to `TestKnownBugStationFromAnUndeclaredRehearsalStopsARestartedSite`. |
| `TestNoClockTakesARebuildForARehearsal`, `TestLaterRestoreDoesNotMakeARebuildARehearsal` | As strict. The first keeps its old clock errors, and adds two. |
| `TestLateWitnessOfTheSameEpochInAnotherGroupRenews` | As strict. `TestEpochRisesOnOldDisksThatAreAheadOfTheClock` now has the lead of an hour. |
| `Seek-3.txt`, `welcome-2.txt` | Sound. Neither was released, and no released recording changed. |
| `TestFullLineBelievesNoStrayThatJumpsAndSoonBelievesAStep` | **Was weaker.** Its stray was 40,000, where the expected failure's was 5,000. It now tries both, and passes. |
| `TestStallsOfALineRestNoLiveUnit`, `TestEarlyHiccupDoesNotHideTheDeathOfANoisyValue`, and two tests of alerts | Stricter. The same seeds must now pass. |
| `TestTwoNamesOfABrokerAreOneWhileTheyLeadToOneAddress` | As strict. Its rows for TLS and `::1` are in `TestNamesOfOneBrokerAreFoundBeforeTheySubscribe`. |
| `TestRestartedServerCutsARunAtANoThatItHearsOfLater` | As strict. It still wants an exact run, which is 50 ms shorter and so safer. |
| The judges of `standing`, `span` and `feeding` | Stricter. Each lost or narrowed an excuse. "Just after a birth" only names a failure, and excuses no seed. |
| Two planted bugs, the clients' situations, and changes of signature | The same checks. |

## Cases in known/mended

| case | verdict |
| --- | --- |
| `broken-rate-is-forgotten` | As strict. Its values and checks are the same, in hundredths. |
| `later-read-undoes-a-waiting-query` | As strict. In a run, it failed on 8a76d5be. |
| `small-questions-pass-a-budget` | As strict, by another measure. In a run, it failed on 8a76d5be with 490 pushes, where 80 are allowed. |
| `idle-station-refuses`, `repair-first-names-the-wrong-station` | As strict. Each sensor has its own register, and the checks are the same. |
| `state-outgrows-snapshot` | As strict. It sends the same text in smaller patches. |
| `quicker-datagram-reorders-values` | As strict. It holds by a refusal, which the original allowed too. |

## Cases that left known/

Each was run unchanged, and held three times of three.

| case | passing test | what shows the rest |
| --- | --- | --- |
| `first-read-on-demand-is-too-slow` | `TestMovingValueOnDemandIsReadTwiceAndBothAreBounded` | Nothing of it is left. |
| `first-list-is-partial` | `TestTwoPathsToOneEntryDoNotBothGiveItsValue` | `lone-place-in-a-partial-list` |
| `older-value-replaces-a-padded-one` | `TestValueWhoseAgeFallsDoesNotReplaceOneThatMayBePadded` | `older-value-replaces-one-padded-once` |
| `quality-that-was-always-zero` | `TestNumericQualityIsJudgedByAllThatItsBrokerHasShown` | `TestKnownBugPlainMessageThatTellsTooLittleIsBelieved` |
| `old-disks-repeat-report-numbers` | `TestEpochRisesOnOldDisksThatAreAheadOfTheClock` | `TestKnownBugEpochRepeatsOnOldDisksThatAreMinutesAheadOfTheClock` |
| `distant-third-server-refuses-a-budget` | `TestDistantServerHoldsUpNoClaimThatLeavesItsShare`. It accepts any refusal but `overloaded`, so it is **weaker** than the case. | `TestKnownBugDistantServerRefusesAClaimOfItsShare` |
| `idle-crash-damages-sound-time` | `TestGapOfACrashBeginsNoEarlierThanTheLastStop`, `TestNewModeOfAStoppedFolderIsNoGap` | Nothing did. `TestKnownBugNewModeOfEveryFileLooksLikeAGap` was **added**. |
| `full-restart-denies-a-narrowed-reading` | `TestLimitsThatAreNarrowedAfterARestartWaitForAnUnheardSensor` | **Nothing did.** With the disks emptied, the same case still answers `no` to 700 > 500. |
| `stray-reply-within-the-noise` | `TestLineThatHasShownAStrayOutvotesSmallOnes` | **Its bug is not fixed.** It fails again if its control comes last. `TestKnownBugStrayWithinTheNoiseIsBelievedUntilOneStandsOut` shows that. |
