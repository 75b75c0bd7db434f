# A second reading of the tests that were replaced

A replaced test must be as strict as the one before, and be checked by someone who did not write the change. This is that check, for the changes since d92c87f0.
The names of tests were compared with d92c87f0, and the bodies with 940fad6e. All 47 names that had gone had been declared. The changes marked "undeclared" had not.

## The judge of alert histories

| change | verdict |
| --- | --- |
| An unseen hold may fire for one more evaluation. | Not needed. Removed. |
| A server that is back for under 2 s need not tell of a hold. | Too wide. It now covers only a hold from before the return. Without it at all, history 11 fails. Nothing tested the withholding that it excuses, so a test was added. |
| A hold from before a rebuild ends only at a no two minutes later. | Fair. The old judge had no rebuilds, and the manual states the limit. |
| A hold after a rebuild is a new one, by which six seeds passed. | Fair by reading. It allows the usual three minutes for a hold that was truly shown. The six seeds were not recorded, and were not replayed. |
| Undeclared: no verdict while a hold was shown and not yet scraped. | Fair, since another server may now tell of it. It has no time limit. In 40 histories it covered 515 of 28,160 evaluations, and 25 of them were over five minutes after the hold. Left. |
| Undeclared: 8 histories for 12, beside the loss of the pinned ones. | Weaker. It is 12 again, and history 35 is pinned. |
| Undeclared: the rules' case of a target that gets a new label was dropped. | Restored, and it passes. |
| Undeclared: the real Prometheus no longer looks for `bracket_question_ended`. | Nothing then checked that a server gives it. A test was added. |

The stricter judge passes histories 1 to 300. Twelve bugs were planted, and the 8 histories caught seven:

| bug | caught by |
| --- | --- |
| Saved alarms are not loaded. An edit, or a removal, ends nothing. A count does not skip ahead. | the 8 histories |
| The rules forget an alarm, miss a brief hold, or tell of it a minute too long. | the 8 histories |
| A group that lost its sensors is an all-clear. | history 9, and a unit test |
| An alarm from before a rebuild outlasts a no. | history 35 alone, of 40 |
| Servers ignore each other's counts. | only a unit test |
| A returning server gives its old hold at once. | nothing, until the new test |
| The rules keep an even count for no longer than an odd one. | none of 40 histories. Left. |

## The judge of false limits

Crediting a value only once a station has told it is looser only where no server could know the value. The pinned seeds also pass with the old rule added back.

**Two fixes had no test.** With the bugs of 25aeb6f4 (a copy leaves out unlogged breaches) and e7c33e0b (stretches are compared without versions) put back, all 14 pinned seeds passed, with edits through the log and without.
Each now has a direct test and a planted bug. The first scene tried did not show the first bug, since a station's copy carries the stretch. The sensor must also have moved.

The seeds are not empty. With no former limits kept, 7 fail with logged edits and 11 without. But their names no longer say what they run.

## The cluster's judges

| judge | verdict |
| --- | --- |
| Witnesses look 2 s after a cut. | As strict. Advice that comes 2 s later fails the pinned seed. |
| A revocation's second counts from the leader's refusal. | As strict, by reading. |
| Old disks have an operator. | The decision to wait needs one, but it excused a wait that a majority could have ended, and the product had [that bug](../bugs/clock-chooses-between-logs.md#a-majority-that-has-only-part-of-a-log). Made strict. It catches a choice by the clock, missing advice, a busy founder that is left out, and a wait for an outranked log. |

`TestChaos` got the same operator during this reading. That change has had no second reader.

## Seven tests that the work on pressure removed

These were read later, each against the design that had replaced its subject.

| test | verdict |
| --- | --- |
| `TestKnownBugOverloadOutlastsARestartOfTheField` | Its successor is stricter: it demands the recovery. |
| `TestKnownBugDividingMovesEveryStationAtOnce` | The same. |
| `TestPartitionIsColdUntilItsSensorsHavePromises` | Fairly gone, with the pacer that asked whether a partition was cold. |
| `TestRoundsThatStrainPartitionsAreSpacedOut` | Fairly gone, with that pacer. |
| `TestQuietProcessDoesNotShareASlowNeighboursQueue` | **It had hidden a loss of behaviour.** A quiet process was expected to wait 1.99 s, like its neighbour. The rule and the test are back. Its probes still wait, which is [a true trade](../field/a-full-field-link.md#a-quiet-process-beside-a-slow-one). |
| `TestCongestionEndsWithAPromptFrameOrWithNone` | Weaker. A queue that silence never ended passed the tests. `TestQueueEndsWithAPromptFrameOrWithNone` fails on that. A link now counts as full for 5 s after its queue, by design. |
| `TestWideRoundsAreFewWhileCoresAreShort` | Fairly gone, but the allowance that replaced it was tested only by itself. `TestPlannerHoldsLargeRoundsBackWhileCoresAreShort` fails if the planner does not ask it, or does not charge it. |

## The changes since 1c03d9d3

No test was removed. These tests and judges were changed, and each was read by someone who had not written it.

| change | verdict |
| --- | --- |
| The simulation's judge is given the callers' freezes, and a frozen caller may take a reply after its deadline. | As strict. Only `TestFrozenCallersGetTheRepliesThatCameMeanwhile` has any freeze, and its lateness is held to the freeze's length by the rule for real runs. |
| The simulated caller avoids a server that stutters. | As strict. The random searches send each query to a server of their own choice, so they still ask one that has just woken. Replays and the searches of overloads use this caller, as they should. |
| The judge compares an aged reply with what earlier replies showed of later samples. | Stricter. It had compared it only with the newest band. |
| A run on separate machines logs `started` and `loaded`. | As strict. An outage is still measured from `up` and `alive` alone. |
| The tests of `flow` call a process overdue. | As strict, since that gives the old rule. The new one has its own test. |
| The planted bug in a linked sensor's lateness has a new text. | The same bug, with the same catcher. |
| The tests of two guides, of rsyslog and of the alerts read other pages. | As strict. The commands of every guide are the same to the letter. |
| `TestCommandReferenceIsCurrent` compares an index of the commands. | Fair. The page no longer has each command's flags, so they cannot be out of date. Every flag that the manual gives was checked once against `--help`. |
| `TestServerMatchesItsDescription` times its query with `explain`. | Stricter. Its other four queries are not timed. |
| Three searches can begin at any seed. | As strict. The default is the seed that they began at. |
| `make test` runs a tenth of nine more searches. | Weaker in `make test` alone, which now has 2 alert histories of 12, and 1 seed of 8 for each scene at stills. CI runs the same seeds as before, and so does `make invariants`. |

All 193 planted bugs are still caught. Of the four that a search first catches after its twentieth seed, two have the same seed as before, and one has moved from 24 to 27.
The fourth, which ignores lost time, has moved from seed 11 to 67. But 14 of the 300 seeds catch it, against 16 before.

**One break of compatibility was found by reading.** A standing question holds a whole request, so the new field `timed` could be stored in one. Its digest is that of its JSON, and d92c87f0 cannot see the field.
The two releases would not have shared that question's results. It is now refused, as `explain` is. Whoever adds a field to a request must decide what a standing question does with it.

## The rest

- **Explanations in span.** One open bound made the tolerance 3e24 for the other bound too. Each bound is now judged apart, and only an open one is excused its rounding.
- **A pause within a long deadline.** The successor had dropped seed 53000014, which showed the bug. It is back.
- **Breaches, excursions and traces** expect the former limits, as the new rule requires, and as exactly as before.
- **Feed, MQTT, Sparkplug and OPC UA** allow more unknowns, each as its fix requires, and no more wrong values. The search of feeding does not check the order of a value in doubt, which gives no sample.
- **A file with no stamp** may be cut in its last cell, as was decided.
- **`make test` runs a tenth of each search.** CI runs all of it.

The last four were only read.

## The cure of a feed's stopped clock

`TestIdleStationAnswersNoOlderValueAfterAStop` replaces `TestKnownBugIdleStationAnswersAnOlderValueAfterAStop`, and is stricter. It keeps all seven cases, and two more would catch a station that refused everything.
The reader ran nothing, and found no defect in that cure or in [the last one of alarms](../bugs/no-inside-a-margin-after-a-crash.md#an-older-result-ended-a-newer-hold). The manual had understated when a late copy leaves a sensor unknown, and was corrected.
