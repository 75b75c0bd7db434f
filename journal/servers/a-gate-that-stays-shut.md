# A gate that stays shut

## The problem

On four quiet cores d92c87f0 answered 99.99% of 60,000 recurring queries a second, and dd59ceee 58%. A cold start or a stall brought a second state at the same load, which lasted for 3 to over 30 s.
A tester then found a small case, `gate-halves-recurring-answers`: one name that asked 300 counts 5,000 times a second had half of them refused.

| at 50,000 a second | window of [the gate](admitting-by-measured-time.md) | inside | shed a second | ms inside, for deadlines of 200, 500, and 1,000 or more |
| --- | --- | --- | --- | --- |
| keeping up | 128 | 900 | 0 | 12, 12, 13 |
| behind | 64, its least | 1,900 | 14,000 | 38, 80, 80 |

## Two causes, one behind the other

**The gate took the wait for a round for overload.** A round costs the same however many share it, so a planner that is behind lets long deadlines wait, on purpose. The gate counted that against its 50 ms. A smaller window made each answer dearer, which kept it small.

**The engine waited for the desk's mutex.** That is why every wider gate had done worse. With a window of 16,384, the engine was behind all the time, and yet on a core for only 56% of it.
A trace of one second showed 245 ms in `Lock`, and 400 ms waiting for a core after `Unlock`. Once a goroutine has waited a millisecond for a `sync.Mutex`, each `Unlock` hands it over, and gives up the core with it.
Every reply, fallback and refusal took that mutex. So a backlog made the engine slower, and profiles blamed `screen`, which only made the calls.

## What each change gains

These are single runs of `utility` on a server of four cores, from a cold start, on a machine that other work shared. A light sender wrote lines to four streams. They show large differences only.

| build | 60,000 a second: answered in the first 12 to 18 s; all from |
| --- | --- |
| Before | 44%; never |
| A wide gate alone | 12%; never |
| The engine's outcomes are carried to the desk by another goroutine, alone | 80%; the 10th second |
| That, with a wide gate | 95%; the 4th |
| That, with the gate as it is now | 73% in the first second; the 3rd |

| further change | gain |
| --- | --- |
| A known query skips the resolver's pacing, and gets no goroutine after waiting at the gate. The desk's heap holds its own times. The engine's queue no longer overflows at 4,096. | At 120,000, all were answered from the 6th second and not the 8th, on 2.8 cores and not 3.0. Not measured apart. |
| The record keeps its encoder and its list | They were 1,000 of the 5,700 bytes that a query allocated, and are now about 400. Its time was not measured apart. |
| A stream that is behind sheds its long deadlines too, and the timer goes back for outcomes once a millisecond | See below. |
| The desk's lock is never handed to a sleeper | See below. |

### The gate's new rule

A known query may be inside for two fifths of its deadline, and at most 800 ms, provided that the engine's turns stay under 25 ms. A turn is what another caller's query waits behind, and a lane is not.
While queries need that allowance, the window grows at an eighth of its pace. So it does for one that leaves only because the engine has rested, since its reply has yet to show what it costs.

The simulation has slow cores, and 32 floods of one question. The recurring flood is 100 questions from one name, at 4,000 a second, in one partition and in four.

| rule | recurring: answers a second | floods of one question that harmed others or were late |
| --- | --- | --- |
| 50 ms for all | 1,054; 689 | 0 |
| The allowance, with turns up to 25 ms | 1,538; 1,658 | 4 |
| The same, with 8 times the scheduler's lag added to a turn | 1,574; 803 | not run |
| The allowance, and slow growth while it is needed | 1,586; 1,462 | 1 |
| And slow growth after a rest | 1,586; 1,462 | 0, of 96 |

**The first design was not built:** that a query gives up its place when it joins a lane that already waits. With 64 places and 300 lanes, the first of each lane would hold all the places, and only a fifth would find a lane to join.
Letting them join outside the gate leaves nothing to bound a flood of one question. **Nor is `screen` bounded by the slice.** Without the mutex it is 5% of the engine's time at 60,000 a second, and 11% at 250,000. So expired queries are still refused by the planner, which lets their callers try elsewhere.

### Late replies in a flood

A server that answers more has less time to refuse. At 250,000 a second the first build answered 24 to 38%, where e5d2cb5c answered 7%, but up to 5% of its replies were late. There were three causes.

1. A stream shed a line that had queued for an eighth of its deadline. So the long deadlines held the backlog at 125 ms or more, and the refusals of short ones were late. All are now shed at twice the patience of the shortest.
2. The timer took the engine's outcomes before each look, and ran up to 175 ms late behind them. That was this work's own bug.
3. The streams still formed a convoy at the desk's mutex. The first trial of another lock showed nothing, since the other two causes hid it.

On a quiet machine, these are the late replies in 9 s after the first, in three runs.

| offered a second | e5d2cb5c | with `sync.Mutex` | with `brief.Mutex` |
| --- | --- | --- | --- |
| 160,000 | 16,213; 0; 0 | 9,786; 236; 34 | 80; 0; 68 |
| 220,000 | 63; 0; 0 | 5,070; 4,180; 2,332 | 119; 441; 41 |
| share answered at 220,000 | 9 to 12% | 45 to 61% | 47 to 53% |

So a few in ten thousand can still be late at about twice what the server can answer. Its four cores are then full, which e5d2cb5c's never were.

## Results

These are three alternating runs on a quiet machine of 32 cores, with `pinned.sh`, the Go client and a seed that nothing was tuned on. The new build also has the same day's changes to the planner and the counts.

| | e5d2cb5c | now |
| --- | --- | --- |
| 60,000 a second: valid | 0 of 3 | 3 of 3, before the desk had its new lock |
| Answered, with the cold start | 81 to 92% | 99.5 to 99.8%, and all from the 2nd second |
| Cores | 2.4 to 2.6 | 2.0 to 2.4 |
| 120,000 a second from the light sender: answered in the 2nd second after a stop of 1 s | 31 to 50% | 99 to 100% |
| 120,000 a second from the Go client: valid | not run | **0 of 3** |
| `trip` by the Go client, by plain callers, and with each query twice, once each | valid | valid |
| New counts answered on two cores, of 5,400 and 27,000 offered | 2,886 to 3,125; 2,727 to 3,383 | 3,868 to 4,986; 4,184 to 4,647 |
| The same in four partitions, of 2,200 and 11,000 | 1,630 to 1,772; 1,452 to 1,976 | 1,383 to 1,798; 1,697 to 2,323 |

In four partitions the lower level is now 75 to 88% of the higher, so it misses the check's 90% in all three runs, where e5d2cb5c missed it in one. Other callers had 99.2% or more answered, and none late.

**120,000 a second is missed.** Two runs answered 93 and 95%, with 1,659 and 1,338 late replies of 5 million, and 5,688 and 2,788 bad refusals. The third lost 48 s to its host, began late, and answered 90%.
The server used 3.3 to 3.4 of its four cores on average, and at most 744 MB. Once warm, the light sender gets 96% or more on 3.0 to 3.2 cores, so this rate is at the limit, and any disturbance sheds queries for some seconds. We did not trace those runs.

## The floor

At 80,000 a second, before the last changes, a query took 31 µs of four cores. The rounds took about 8 of those, and the field's links and the scheduler about 4, neither of which grows with the rate.

| for each query | µs | what it needs |
| --- | --- | --- |
| Reading, admitting and queueing | 5.8 | 1: parsing 110 bytes takes 0.5 |
| The engine's waiter, fallback and reply | 3.5 | 1 |
| The desk's outcomes and timer | 2.5 | 0.5 |
| Encoding and writing | 3.6 | 2: the kernel takes 1.4 |
| The record | 2.2 | 1 |
| Collection | 1.1 | 0.3 |

The last column is an estimate. So the floor is about 6 µs, and we are at about 19: from 60,000 to 120,000 a second, the server's use grows by about 1.15 cores. Most of the rest is cache misses, as a query passes through four goroutines and about 4 KB of fresh memory.
Four cores are full at about 120,000 a second. The next step would be to take the desk's lock once for a chunk of lines, and to let a round's queries share one fallback.

## What was tried before

Letting one query in among 400 names took 9 µs, and with a ring it takes 0.7 (`BenchmarkLeaveAmongManyNames`). That gain was lost in the noise. Each cell is one run's share of answers in the first 30 s at 50,000 a second.

| build | answered, % |
| --- | --- |
| d92c87f0 | 97, 84, 94, 98, 96 |
| Before the ring | 83, 40, 41, 37, 59, 64 |
| With the ring | 41, 44, 49, 84 |
| Before the ring, and long deadlines may take two fifths of their time while short ones are prompt | 57 |
| Before the ring, and many names may hold 256 windows, not 32 | 8, 20 |
| With the ring, and no rules for a crowd | 63 |
| No gate for known questions | 31, 47 |
| Neither that gate nor those rules | 42 |

We concluded that the gate was not the cause, and that `screen` was. Both were wrong, because a profile of CPU time does not show a goroutine that waits.

## The tests

The simulation had each name as its own owner, and no flood of several known questions. `TestRecurringQuestionsAreAllAnsweredByAnEngineThatIsBehind` now has both, and a stall. Two of its three sites fail under the old rule, with 88% and 76% answered.
It has no locks, so `TestEngineDoesNotWaitForADeskThatIsInUse` shows the second cause. The case is in known/mended.
Floods under 400 names still harm others on the simulation's slow cores, since such an owner keeps 2,048 places at the least.
