# Replaced tests of the engine and the clients

A tester who wrote none of the changes for speed compared each changed test with its successor, and read the changes to the simulation.

## Tests

| old test | successor | verdict |
| --- | --- | --- |
| `TestKnownBugRefusalBetweenDistantCentresIsTooWide` | Its seed in `TestSeedsThatOnceFailed`, and `TestFallbackIsNoWiderThanTheRefusalOfAnInstantThatTheRoundHasLeft` | Stricter. |
| `TestSlowReaderLeavesRoomForOthers` | The same, with replies put straight on the desk | As strict. Its limits are the same, and the carrier that it now skips has tests of its own. |
| `TestServerThatStuttersIsAvoidedUntilItIsSteady` | The same, with two homes where three stutter | As strict. The old race never asked the third home first, so the old figure was not what callers did. `TestLongDeadlinesLeaveABusySteadyServerFirst` shows that three are used under load. |
| `TestStreamRespondsToEachLineAsItCan` | The same, with the load in a health reply | As strict. |
| `TestMarksCountAsTheCutDoes` | The same, against plain comparisons | Stricter. It no longer trusts the keys, and adds inverted tests and ranges. |
| `TestKeysNeverPutAnIntervalOnTheWrongSide` | The same, through the marks | As strict. |
| `TestSumsThatShareSubtotalsAgreeWithTheSlowTwin` | The same, with the new type | As strict. |
| Four planted bugs of the index | The same, at the new lines | As strict. All four were run, and caught. |
| `TestOthersMakeUpForASpreadingFaultOnlyWhileThatMayGiveAnAnswer` | The same, with a limit on the refusals' probes in place of the dearest query's | As strict on the field's cost. It fails if probes never wait, with 214 against 175. Nothing limits one query's share any more, which rose from about 110 probes to 150 and counts against its token's budget. Neither version fails if making up ignores its price, and the new one passes without `doubtAwaited`. |
| `TestLongDeadlineInACrowdOfShortOnesHasItsTurnOnceItIsShortToo`, as first written | The same, with half the crowd's rate and a question that has been asked before | **Easier, though it still fails without its fix.** The first form also fails on the code from before this work. So the fix is partial: a query of 500 ms is still refused unbegun if its question is new, or if short ones come faster than they can be begun. |
| `TestKnownBugLinkThatIsALittleTooNarrowLosesHalfTheAnswers`, with one seed | The same limits, for the mean of eight | As strict, and it hides no loss. On sixteen other seeds, a link that is just wide enough answered 0.90 before this work and 0.86 after, with four runs of each under 0.85. Over all 24 that is 0.87 and 0.88. A mean of eight varies by about 0.05, so a change of timing can still take it under the limit of 0.85. |

The other changed tests only follow new names and signatures. The overload search excuses late replies after a stall only in its new case that has one.

## The simulation

- **Stops and prices are unchanged.** So are the dice of the stops. The tidied command's defaults are the study's settings.
- **The desk knows what a real one does.** It learns of a stop afterwards, capped at 50 ms and fading by half each second. A real desk notices one only while it has queries, which under the onset's load is always.
- **The caller knows what a real one does,** from timed health checks and the load in their replies. All simulated callers share one view, whereas 400 scripts that each ask seldom would learn more slowly. Callers that use POST or Python are told no load.
- **The caller was gentler than the real one** in never asking a server twice. That was [the client's bug](../bugs/a-covered-query-was-sent-again-and-again.md).

## Counted work

Counted work has fallen further than real time. These are medians of four runs of `BenchmarkNewQuestion` over 48,000 sensors, on a crowded machine. The second row is of five alternating runs, since its first four showed a loss that did not repeat.

| question | units before | units after | µs before | µs after |
| --- | --- | --- | --- | --- |
| A new count | 5,500 | 1,900 | 251 | 169 |
| A new count that probes | 14,200 | 11,300 | 1,109 | 1,053 |
| A new sum | 72,000 | 6,500 | 2,544 | 845 |
| A recurring max | 9,300 | 6,600 | 1,644 | 641 |

The onset charges 96 ns for a unit. A unit of those new questions took 35 to 80 ns, and now takes 80 to 130. So the onset used to overcharge them and now is about right, and a part of its gain is a truer count.
Its result does not rest on that. With a part of the index at its old price of a whole unit, seeds 23 and 27 stay valid, with 35 and 13 bad refusals.
The policy's new `Misses` and `lagsACount` are not counted. They run only for slow sensors' leases and for each contact.

## What held on real processes

The machine was crowded, so lateness and the cause of refusals were not judged. Independent checkers found no wrong, stale, backwards or dropped reply, and no program crashed.

- Sites of up to 3,500 real devices were asked new sums, extremes and counts, under kills, pauses, cut links, slow devices and edits. A build with very small pieces took small sites down the paths of large sets.
- Divided sites lost most or all of their servers, came back on old and empty disks, and divided further meanwhile.
- The race detector reported nothing under stops, blackouts and callers that hung up, on a whole site and a divided one.
- Servers and stations of this build and the release were mixed at random. `audit/upgrade.sh` passed from the release, back, and up to level 3.
- Floods on streams got one final line for each query, and none for a line sent after its token's revocation. Goroutines came back to their number, apart from links between the servers.
