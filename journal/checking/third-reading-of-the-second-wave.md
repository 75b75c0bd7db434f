# The tests that only their authors had seen

A reader who wrote none of them checked the [restorations of the second wave](replaced-tests-of-the-second-wave-of-fixes.md), and every change to a test or judge from 82ab5ffe to b8fdbc17.
A bug was put back by building the test with an edited copy of the source. One changed test was weaker, and four parts of the cure of narrow links had no test. All five now have one.

## What was weaker, or untested

| change | what passed that should not | now caught by |
| --- | --- | --- |
| `TestStalledLinkIsGivenNoMoreAndLosesNothing` pushes every 500 ms, and not every 100. | The station's whole package passed when a stalled link was given every message for its first second. The old test bounded what went into a stall. | `TestStalledLinkIsGivenFewerMessagesAndThenNone`, where that sends 501 frames for at most 42 |
| Turns need a queue of 100 ms. | Only `flow` was tested. The unit tests passed when the store went on asking every narrow link for turns, which was the bug. | `TestOnlyAQueueOfOver100MsHasAProcessTakeTurns` |
| A vouch is counted on the node's own goroutine. | The store's tests passed when it counted none. | The same |
| A longer route ends its turns. | Taking that out failed no unit test. | `TestLongerRouteEndsTheTurnsThatItBegan` |
| A process stays while its first wave is on its way. | The same. | `TestHostStaysWhileTheFirstWaveOfAGenerationIsOnItsWay`, which also fails if it stays for any later wave |

## The restorations

| test | verdict |
| --- | --- |
| `TestGroupsWhoseNamesCannotBeKeptAreFoundAndCostOthersNothing`, and its case | Stricter. It fails with the limit of 24 MiB. The case was only read: it no longer takes an error, and demands an answer. |
| `TestAcknowledgementOfEitherNumberGivesAHoldTheGreater` | As strict. It fails if the real command keeps the lesser number. The search's bound on two numbers was only read. |
| `TestBorrowerThatNoServerRemembersIsWaitedForByItsStandby` | Stricter. It keeps the old scene, and gives two readers if a loan does not wait. |
| `TestFlickersThatAreApartDropNoLaterFraction` | As strict. It fails if doubts add up. |
| `TestLinkThatIsALittleTooNarrowLosesFewAnswers` | As strict, with the old runs and limits. The code before the cure answers 0.364 where 0.65 is demanded. |
| `TestSplitUnitHasOneMasterWhereverItsPartsGo` | As strict as the design allows, but its check of empty tenures cannot fail: a station that has had a device always leaves a past. The whole package passed when no tenure was ever forgotten. `TestLedgerForgetsATenureWithNoDevicesAndNoPast` fails for that. Nothing notices if the merging of units keeps an empty one, which only wastes a row. |

## The other changes

| change | verdict |
| --- | --- |
| `TestQueueEndsWithAPromptFrameOrWithNone` | Stricter. It now fails if a link stays full for 6 s. |
| `newRow` in the tests of rations | The same. Every caller had asked for 100 stations. |
| The checker counts later reports beside edits, and for on-demand and when-asked sensors. | Stricter. Its new test fails with the old judge of later reports. It skips a sensor whose own row was edited, but only the simulation has edits, and that had hidden every report of such a run. |
| The judge of false limits counts acknowledgements, and the simulation judges `no_server`. | Stricter, by reading. Each only adds a way to fail. |
| Four named seeds for a promise that ignores its later samples | Stricter. With that bug and no other seed, the first of them gives three wrong replies. |
| Thirty seeds of lone servers with partitions | Stricter. They include the old four, and catch the planted bug. |
| `TestWaryStationTakesNoQueuedRepliesThatLookLikeAChange` shares its round safely. | The same. It still fails if a change is not followed by a marker. |
| `TestKnownBugReadOfAReplacedProcessIsNotUsed` and `TestKnownBugHealedStationSeemsSilentToTwoQueries` | New. Each rests on one seed, so a change of timing can end it although its bug remains. |

## The tests of narrow links, without their fixes

| test | what was taken out, and what it showed |
| --- | --- |
| `TestAnswersFallNoFasterThanTheLinkNarrows` | All of the cure. Its three links answer 6, 2 and 2%. |
| `TestSiteRecoversFromAStallOfALinkThatIsJustWideEnough` | All of the cure. It has not recovered after 23 s. |
| The eight tests of `turns_test.go` in `station` that had no second reader | In turn: the silence in a stall, the wait for an answer, several messages on a long link, a ping's end of a turn, the vouch that is on its way, the bound on reports, the stay on a narrow link, and the new date of a silence. Each fails its test. |
| The four tests of `ration_test.go` | In turn: all rations, their condition, the condition for telling the servers, and the trial of larger messages, both its start and its end. Each fails its test. |
| The four new tests of `flow` | In turn: the word that a process rations, the load of vouches, the check for an uneven link, and the 100 ms. Each fails its test. |

The unit tests cannot be built with the code before the cure, so one rule was undone at a time.
