# A flood under hundreds of names harmed other callers

**Found by** the search of floods with habits, as [what an earlier fix had left](nobody-owned-a-query-that-was-hung-up-on.md).

**How it showed.** Of the 64 seeds below 128 that have 400 names, 16 failed. The flood's replies were late, or its queries were kept after it had hung up, or the others lost answers. On seed 68 they lost 71%.
The search has no flood of several known questions. Under 400 names, that left others a quarter to a half of their answers, and had tens of thousands of late replies.

## Four causes

| cause | fix | test |
| --- | --- | --- |
| Many names could have 32 windows, which for known questions is 4,096 places at first and 2,048 at the least. | Known questions get 8 windows. Both kinds then begin with 1,024 places. | `TestFloodUnderManyNamesIsOnTimeAndCostsOthersNothing` |
| For its first half second, a query was queued at the gate as if only its own name's were ahead of it. So nearly all were, and were then refused together at several times the price of shedding. | The other names' queues always count. The special case is deleted. | `TestQueueOfManyNamesIsNoLongerThanCanBeServedInTime` |
| A paused round whose callers had all gone let go of them all in one turn, past the sweep's bound. That was seed 68. | The sweep takes them a few at a time. | `TestPausedRoundWhoseCallersHaveAllGoneLetsGoOfThemAFewAtATime` |
| The desk dropped 64 hung-up queries for each turn of the engine, however idle it was itself. | It finds them all, and settles them 20 µs apart. | `TestThousandsThatHangUpOutsideTheGateLeaveThoughTheEngineIsSilent` |

This is 100 known questions under 400 names, at 20,000 a second, on two of the simulation's slow cores. The first two fixes need each other.

| windows | other names' queues count | others answered | the flood's answers a second | late |
| --- | --- | --- | --- | --- |
| 32 | no | 53% | 97 | 42,782 |
| 32 | yes | 42% | 74 | 29,206 |
| 8 | no | 85% | 209 | 38,527 |
| **8** | **yes** | 91% | 1,429 | 0 |
| 4 | yes | 96% | 1,521 | 0 |

## What it costs

A real crowd of known questions waits outside sooner. Three pairs of `trip` on 16 quiet cores each were all valid. They had 12, 0 and 1 bad refusals against 2, 1 and 1, and a p99 of 267, 239 and 237 ms against 253, 233 and 238.
A server of four cores answered 99.3 to 99.9% of 70,000 recurring queries a second, against 98.6 to 99.9%. We did not go down to 4 windows, which `trip` was not tried with.

## What failed

We wanted to keep 32 windows while the engine's turns are short, and to cut them by the square of a long turn. That left others 40 to 60%. The queries are inside before the first long turn has ended.

## What is left

Seeds 31, 68, 69 and 103 still fail. Until the gate has measured a flood, it looks like a crowd and gets its thousand places. On cores that are twenty times slower than real ones, the others lose up to a tenth of their answers in a flood of 4 s, and up to about 100 of its replies are late.
Every site recovers. `TestKnownBugFloodUnderManyNamesDoesHarmAsItBegins` shows it.
