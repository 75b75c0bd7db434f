# Replaced tests of the last fixes

A reader who wrote none of these changes compared each test with its successor, and searched the changes since b8fdbc17 for any that nobody had listed. None needed restoring.

| old test | successor | verdict |
| --- | --- | --- |
| `TestOneWrongClockErasesNoEntry` | The same, with clocks that agree at first | As strict. It fails if the leader's clock decides, if the highest does, and if nothing is ever forgotten. |
| `TestAnalogWithNoTypeSoonTakesOneRequest`, and `TestDriftingAnalogsWithNoTypeAreSeldomReadTwice` | `TestAnalogWithNoTypeSoonTakesOneRequestAndAtMostAReview`, and the same | Looser by one request for one point in each turn, which is the cost of a fix. Both fail with a second request, and the first if a point that is read as a float is reviewed. |
| `TestKnownBugEmptyRepliesBeforeTheFirstFloatCostItsFraction` | `TestEmptyRepliesBeforeTheFirstFloatCostNoLaterFraction`, `TestKnownBugRefusalOfAFloatCostsItsFractionWhileItLasts` | Stricter. The first fails with no reviews. |
| `TestPointWithNoFloatIsSoughtWhileItIsOffline` | `TestPointThatIsOfflineSpoilsNoFloatAndIsJudgedOnceItIsOnline` | Stricter. It fails with the old code, and if the point goes on spoiling the others' floats, which was the old test's purpose. |
| Not listed: `TestPartOfAUnitIsReadWhereRepliesAreKeptApart` and `TestNewIDsFreeNoPartOfAUnitButANewAddressDoes` | The same, with another port where they had another host name | The old forms demanded [the bug](../bugs/a-part-of-a-unit-hid-behind-a-host-name.md). A part that truly moves to another gateway under a host name now waits, and `TestPartThatIsWiredToAnotherDeviceIsRead` has that and the ways out. This was only read. |
| The two expected failures of deadbands on a divided site, and that of a healed station | `TestRepeatedRefusalForADeadbandHasAReachablePart`, `TestDeadbandsThatWouldDoAreReachableOnADividedSite`, `TestSeedsThatOnceFailed` | The same scenes and seed, which must now pass. These were only read. |
| The case `split-under-a-new-spelling-has-two-masters` | The same, in known/mended | Stricter, by reading. It also demands that only the half that moved is unknown. |
| Not listed: `TestRestoreAfterARehearsalKnowsTheReadersOfBothBackups` | The same, where the operator's word follows the move | As strict about two readers. The old order now ends with a wait for the stopped process, which is [a recorded cost](../bugs/an-edit-ended-the-wait-for-an-heir.md). |
| `TestKnownBugReadOfAReplacedProcessIsNotUsed` | `TestReplacedProcessDropsTheReadThatItPutOff`, `TestKnownBugReplacedProcessThatIsCutOffMakesTheReadThatItPutOff` | Stricter, by reading. The old seed must now pass, beside a scene that needs no seed. |

## Later changes

Another reader took the changes up to 09d6e556, by reading them. One check needed restoring.

| old test | successor | verdict |
| --- | --- | --- |
| Not listed: `TestCommandReferenceIsCurrent` | The same, with no table of connection flags | Weaker without need, since nothing then tied the manual's settings to the program. `TestManualHasEachConnectionSetting` does so again, for all but `--no-stream`, which is now only in the help. |
| `TestWholeNumberThatNeverRestsIsSoonRead` | The same, where a large value with no scale may be unknown for three reads | Looser about refusals, and as strict about values. The rule that met the old limit misread integers that are scaled by 1.2, which a new test forbids. |
| `TestEditKeepsWhatAStandingQuestionMeans` | The same, where a switching that empties one sum is taken | One row is reversed, with [a fix that was undone](../bugs/a-lost-label-blinded-an-alarm.md). No release refused that switching. |
| Not listed: `TestLargeRefusalIsReadWithFewAllocations` | None | Weaker, with need. It counted for [our own reader](../bugs/large-refusals-were-slow-to-read.md), which is gone. No test now guards the speed. |
| Not listed: `TestQuickReadingAgreesWithEncodingJSON`, `FuzzQuickReading` | `TestReadingAgreesWithEncodingJSON`, `FuzzReading` | Stricter. They compare every input, errors too, and not only those that the quick reader took. |
| Not listed: `TestWaryStationTakesNoLateReplyOfANeighbouringUnit` | The same, with a station that is told of its neighbours | As strict for its scene, which always had a neighbour. A station that has only taken over no longer outvotes small strays, since that [overloaded its line](../bugs/a-moved-unit-took-its-neighbours-late-reply.md). |
| Not listed: `TestNoUnitHasTwoReadersWhateverTheSiteGoesBackTo` | The same, with two further edits and four old seeds | Stricter than in b8fdbc17. The further edits were then narrowed to skip a meter that the backup lacks, which has its own expected failure. Seed 2011 then still failed, and [has since been mended](../bugs/an-edit-ended-the-wait-for-an-heir.md). |
| Not listed: `TestOnlyAnotherClustersBackupBringsItsReadersToASiteWithAnInventory`, `TestAlarmForEachOfTooManySensorsIsRefused` | The same, with other setups | As strict. No assertion changed. |
| Not listed: the case `wary-standby-never-reads-a-unit-whose-seals-fail` | The same, in known/mended | Stricter, since it must now hold. Only its description changed. |

Seven test functions of b8fdbc17 are gone. The first table has the verdict on each, and only the first is looser.

| gone | successor |
| --- | --- |
| `TestAnalogWithNoTypeSoonTakesOneRequest` | `TestAnalogWithNoTypeSoonTakesOneRequestAndAtMostAReview` |
| `TestPointWithNoFloatIsSoughtWhileItIsOffline` | `TestPointThatIsOfflineSpoilsNoFloatAndIsJudgedOnceItIsOnline` |
| `TestKnownBugEmptyRepliesBeforeTheFirstFloatCostItsFraction` | `TestEmptyRepliesBeforeTheFirstFloatCostNoLaterFraction`, `TestKnownBugRefusalOfAFloatCostsItsFractionWhileItLasts` |
| `TestKnownBugDividedSiteBlamesDeadbandsBesideADeadMeter` | `TestDeadbandsThatWouldDoAreReachableOnADividedSite` |
| `TestKnownBugRepeatedRefusalForADeadbandLacksAReachablePart` | `TestRepeatedRefusalForADeadbandHasAReachablePart` |
| `TestKnownBugHealedStationSeemsSilentToTwoQueries` | Its seed, in `TestSeedsThatOnceFailed` |
| `TestKnownBugReadOfAReplacedProcessIsNotUsed` | `TestReplacedProcessDropsTheReadThatItPutOff`, `TestKnownBugReplacedProcessThatIsCutOffMakesTheReadThatItPutOff` |
