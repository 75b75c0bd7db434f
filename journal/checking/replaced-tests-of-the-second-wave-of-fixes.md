# Replaced tests of the second wave of fixes

A reader who wrote none of these changes compared each test with its successor, and searched the tests, cases, judges and planted bugs for changes that nobody had listed. A bug was "put back" by building the test with an edited copy of the source.
One case held by refusing what is owed, and five successors were weaker. All six are mended.

## What was weaker

| old test | successor | what it had lost, and the mend |
| --- | --- | --- |
| The case `groups-with-long-labels-are-late` | The same, in known/mended | **It took an error for its own query,** which the release answers in 1.2 s. [The new limit is gone](../bugs/groups-with-long-labels-were-late.md), and the case demands the answer. `TestGroupsWhoseNamesCouldNotBeKeptAreAMistakeAndCostOthersNothing` became `TestGroupsWhoseNamesCannotBeKeptAreFoundAndCostOthersNothing`. |
| `TestKnownBugTwoAskersGiveANewHoldTwoNumbers` | `TestAnAcknowledgementOutlastsTheSecondNumberOfTwoAskers` | Its simulation has its own copy of the command, and the tests passed with the real one's fix taken out. `TestAcknowledgementOfEitherNumberGivesAHoldTheGreater` fails for that. The search also demands again that two numbers are rare. |
| `TestBorrowerThatNoServerRemembersIsWaitedFor` | `TestBorrowerThatNoServerRemembersIsWaitedForByItsStandby` | The whole package passed when a loan did not wait, since a restarted server now waits anyway. It also has servers that believe they have heard everything. |
| `TestJumpAwayAndBackDropsNoLaterFraction` | `TestNoJumpAwayAndBackMisleadsAComparison` | It has one jump for each connection, and the whole package passed when doubts added up. `TestFlickersThatAreApartDropNoLaterFraction` fails for that. |
| `TestKnownBugLinkThatIsALittleTooNarrowLosesHalfTheAnswers` | `TestAnswersFallNoFasterThanTheLinkNarrows` | It has one seed, and no link that counts headers. `TestLinkThatIsALittleTooNarrowLosesFewAnswers` keeps the old 16 runs, which answer 0.985 and 0.907. The new search passed on 24 new seeds. |
| `TestSplitUnitHasOneMasterWhereverItsPartsGo` | The same | It asked the product whether a tenure was empty. It now allows only devices and departures. |

## What was as strict

| old test | successor | verdict |
| --- | --- | --- |
| `TestKnownBugJumpAwayAndBackMisleadsAComparison` | `TestNoJumpAwayAndBackMisleadsAComparison`, `TestKnownBugFlickerInStepWithTheRequestsMisleadsAComparison` | It fails if one integer is enough, or one agreement. |
| `TestEachKindOfPointIsReadInOneRequest`, `TestReadOf25PointsTakesAtMost360BytesWithHeaders` | The same | Each allows one more comparison, which is a recorded cost. Both fail with another. |
| `TestAnalogWithNoTypeKeepsItsFraction`, and the case of a small scaled float | The same | They allow a refusal where two outstations give the same bytes. The test fails if that float is scaled, and the case demands answers after the first load. |
| `TestPointWithNoFloatCostsItsNeighboursNoFraction` | `TestFirstReadOfEachConnectionIsTrueWhicheverPointsLackFloats` | Stricter, by reading. |
| `TestOnlyTheLatestRetirementsAreRemembered`, `TestKnownBugAbsentServerBringsBackTheBreachOfARetiredSensor` | `TestOnlyRetiredSensorsThatBrokeTheirRatesAreRemembered`, `TestAbsentServerBringsBackNoRateHoweverManyAreRetired` | They fail with the old code, and if all or none are forgotten. The old cap was the bug. |
| `TestKnownBugServerThatNeverHeardABorrowerDoesNotWaitForItsLease` | `TestServerThatNeverHeardABorrowerWaitsForItsLease` | It fails without the hearsay. |
| `TestDevicesThatWereTakenWithNoRecordAreLetGoBeforeAnotherReadsThem` | The same | It fails if loans are not waited for. Its second start frees the log first, which is a recorded cost. |
| `TestKnownBugRestoreDoesNotWaitForAnHeirThatItsForerunnerNeverHeardOf` | `TestProcessLearnsWhereItsDevicesWentWheneverItIsLinked` | It fails if heirs are not told. |
| `TestKnownBugCloneThatSeesNoNetworkCardPassesForARestart` | `TestCloneOfAnEarlierDiskWaitsForItsTwinThatIsCutOff` | It fails without the check of starts. |
| The part of `TestPartOfAUnitIsReadWhereRepliesAreKeptApart` for Modbus TCP | `TestPartOfAUnitBehindAGatewayWaitsForTheRest` | The old part demanded the bug. The new one demands the reading within 4 s of the rest's move. |
| `TestSubstationThatIsBuiltLikeAnotherSucceedsNoneOfItsSensors` | `TestSubstationsWithOnePrivateAddressAreNotTakenForOneUnit` | The old one still passes. Both fail if either of two sensors may succeed. Neither notices if `followRenamed` ignores a repeated register. |
| The span's `TestKnownBugRefusedRankNamesASoundSensor` | `TestRefusedRankMovesPastASoundSensorsBoundary` | It fails with the old code. The expected failure of the old name shows another form, which the old code had too. |
| `TestKnownBugRepeatedRefusalForADeadbandLacksAReachablePart` | The same for a divided site, and `TestRepeatedRefusalForADeadbandHasAReachablePart` | The latter failed with the fix undone. |
| The exam of a healed site | The same, by the latest inventory | No limit changed, and its new seed fails with the old exam. |
| `TestKnownBugFloodUnderManyNamesIsLateOrCostsOthersAnswers` | `TestFloodUnderManyNamesIsOnTimeAndCostsOthersNothing`, `TestKnownBugFloodUnderManyNamesDoesHarmAsItBegins` | It has the old seeds, and fails with the old width of the gate. |
| `TestLongDeadlineInACrowdOfShortOnesHasItsTurnOnceItIsShortToo` | The same | Its old form is one of the 32. |
| `TestMoveBringsASnapshotOnceALostFrameIsOld` | `TestMoveBringsASnapshotOnlyOnceManyLostFramesAreOld` | It fails if there is always a snapshot, or never. |
| `TestHostLeavesItsServersGapBetweenMessages`, and the driver's mock server | The same | Only the mocks changed, which now answer. |
| `TestKnownBugStallJustAfterAStopMarksASoundRate` | The same, as a scene | It has two controls. Its old seed now has no fault. |
| `TestKnownBugRegularPulseLooksLikeABurst`, and the tests of bursts | `TestSiteWithCredentialsTakesNoPulseForABurst`, `TestKnownBugTrialTakesARegularPulseForABurst`, and the same on a trial | They fail if a burst is always guessed, or never. A burst with the fact must still be read. |
| The judge of the search of feeding | The same | Stricter. It demands a reply, and fails with the old planner. A fallback goes unjudged while a jump is yet to be found, where none was judged before. |
| The judge of the alert rules | The same | Stricter, by reading. It gives a verdict where it gave none. |
| The tests of a lost field, and of a run that outlives a removal | The same | By reading, they ask again after a refusal that has no evidence, or after a failed request, and then demand the same. So they no longer notice one such refusal from an idle server, which the search of feeding does. |
| The client's tests that must not take a busy machine for silence | The same | Only that guard changed, which used to wear off. |
| The packing of replies | The same | It no longer leaves out stations with no sensors. |
| The race detector's run of overloads | Their search and the cold start | By coverage, the scenes that were left out start no thread that these do not. A planted race fails `make race-slow`. |
| The testers' cases that are now in known/mended | The same | Most lost only their controls, and four also count the meters that are answered. |

No planted bug was changed, and two were added. The limit of 150,000 sensors for `--each` is checked only when a question is put, so stored ones and backups still run. But it narrows a promise, and a larger stored question can no longer be edited.

## Earlier changes that had no second reader

| test | verdict |
| --- | --- |
| `TestKnownBugSoleServerBesideThePublisherHidesAPause`, now `TestServerGivesASecondMachinesClockUnlessItIsAlone` and `TestNothingLeavesFromBeforeAPause` | Stricter. They failed for each of six bugs, such as a server that gives only its own clock, and a publisher that heeds only the first or the last. |
| `TestReadNeedsNoPollWhileTheClockRuns`, without a sole old server | That form needed an unsafe guess. It still fails if every read waits for a poll. |
| `TestAnswerToResendEndsADoubtAboutPadding`, now `TestRepeatEndsADoubtOnlyIfItIsSurelyNewerThanItsRivals` | The old one demanded a guess. The new one fails if any repeat ends a doubt, if one after `resend` does, or if none does. |
| `TestNewGenerationHoldsItsRoundsOnlyWhileSnapshotsKeepComing` | It fails with [its change](../servers/returning-from-a-blackout.md) undone, and without either end of the wait. |
| `TestSnapshotMakesRoomForItsSensorsOnce` | It fails with its change undone. |
| `TestAnticipatedGridsServeOnlyTheirOwnSlicesAndAreNotKept` | It fails with its change undone, and if a grid serves another slice, keeps its version or is kept. |
| `TestPreviewSparesTheWorkOnItsOwnLogAndChangesNoOther` | It fails with either saving undone, and if another log or a shorter one passes for the preview. |

## The arguments that no fix is possible

| argument | verdict |
| --- | --- |
| [A clone of a running disk, and a restore past a move](../bugs/a-process-that-is-cut-off-must-go-on-polling.md#the-second-readers-verdict) | Agreed. It left out what the line shows, which would narrow the harm but not end it. |
| [A woken holder](../bugs/a-woken-holder-polled-beside-its-standby.md#the-second-readers-verdict) | Agreed, once a form that it did not cover was fixed. |
| [A pulse that looks like a burst](../bugs/text-in-a-burst-blinded-a-meter.md#the-second-readers-verdict) | Refuted. A safe reply is affordable, and [is now given](../bugs/a-pulse-passed-for-a-burst.md) except on a trial. |
