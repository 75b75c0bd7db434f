# Three thousand new counts a second

## The problem

The brief's load is 3,000 queries a second. If each is a new count over 48,000 sensors, to within 100, e5d2cb5c answered 58 to 79%.
[The last attempt](cheaper-new-counts-and-sums.md) had looked for the cause in the pass over the index.

A profile of the real server, on four busy cores, gave about 480 µs for a count. The pass was 100, plans were 50, and 300 went on some 190 parts that the index could not serve. Counters told why.

| parts that one count read again, at 1,000 a second | after 10 s | after 40 s |
| --- | --- | --- |
| It has a sensor whose promise has lapsed. | 8 | 69 |
| Its instant is near a boundary between samples. | 54 | 42 |
| Its station has spoken, perhaps of other sensors. | 22 | 17 |
| A sensor that straddles the threshold awaits a vouch or a probe. | 20 | 15 |

**The first row was the cause, and it lay in the choice of probes.** A sensor whose promise has lapsed stands at its limits after 5 s, and so is in doubt for every threshold.
Each count took the cheapest probes, which were those beside its own threshold. So the lapsed sensors that cost 5 to 7 were never probed. They piled up until they took about 70 of the slack of 100, and then more and more counts needed a plan.

## The floor

The keys are 384 kB and the parts' spans 160 kB, which a core's cache gives in about 20 µs. The field changes about 35,000 parts a second, which is 12 for each of 3,000 counts, at 1.5 µs each. That makes about 0.04 ms, by estimate.
The planner's benchmark, which asks 1,000 a second, now takes 0.12 ms. It took 0.21.

## The changes

| change | what it gains by itself |
| --- | --- |
| **The counts that plan over a set share a lapsed sensor's price** (`lapsed.go`). One question alone, or a caller with a budget, reckons with all of it. | In a replay at 1,000 a second, field cost fell from 50,400 to 33,200, and probes from 3,900 a second to 370. Alone on the old index, one real run at 3,000 answered only 51%, on a very busy machine. |
| **The index holds the parts of all four rows** (`draw.go`). The pass takes 32 keys at a time, and branches only for a part that has changed or is in doubt. **A round glances** (`glance.go`): it takes a part's bounds, and reads what to expect of it only if the total is too wide. | The benchmark's count fell from 0.27 ms to 0.13. Field cost did not move. Without the shared price, two real runs on a busy machine answered 77 and 84%, against 40 and 43%. |
| **New sums, minima and maxima share one memory of parts** (`subtotals.go`), and glance too. A set is laid out by whole runs of sensors. | Counted work for a sum or a max over 12,000 sensors fell from 18,100 units to under 2,000. The times are below. |
| **A filter that leaves out a few sensors looks them up,** and a quantity's common limits are not counted one by one. | Those passes were 1.05 of the 1.57 s that the resolver took in a profile. It was timed only together with the row above. |

The second row also changed what a simulation is charged. A plain part of the index counts as a quarter of a unit, since the pass fell from about 26 ns a part to 10 on the real server. Each other part, and each key that is made exact, counts as one more.

## The result

These are three alternating pairs of runs on a quiet machine of 32 cores, on seeds 9931 to 9933, which were not used for tuning. Four benches ran side by side, on 8 cores each. The host held the cores back for 0.4 to 5.6 s of each run's 1,000.
"Now" has the other changes of that day too, among them the gate's.

| `newcounts.sh grid RATE 45 ACCURACY --field-processes 4` | | valid | answered | p99, ms | field cost | server's cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 within 100 | e5d2cb5c | 0 of 3 | 58 to 79% | 337 to 362 | 46,600 to 59,100 | 1.6 |
| | now | **3 of 3** | 100% | 161 to 165 | 32,600 to 33,700 | 1.4 |
| The same in four partitions | e5d2cb5c | 3 of 3 | 100% | 158 to 197 | 52,200 to 56,200 | 3.1 to 3.9 |
| | now | 3 of 3 | 100% | 111 to 115 | 33,100 to 33,900 | 2.4 to 2.7 |
| 6,000 within 100 | e5d2cb5c | 0 of 3 | 28 to 37% | 370 to 374 | 51,800 to 53,800 | 1.7 |
| | now | 0 of 3 | 96 to 98% | 275 to 299 | 31,700 to 32,500 | 1.8 to 1.9 |
| 1,000 within 20 | e5d2cb5c | 3 of 3 | 100% | 205 to 261 | 68,300 to 71,600 | 1.0 to 1.1 |
| | now | 3 of 3 | 100% | 185 to 204 | 59,500 to 60,500 | 1.0 |

`internal/lab/offered` flooded a server of two cores at one level. The other callers had 99.8% or more, and none was late or untrue.

| answers a second | offered | e5d2cb5c | now |
| --- | --- | --- | --- |
| Counts | 15,000 | 2,741 to 3,223 | 4,723 to 5,215 |
| Counts, in four partitions | 15,000 | 1,073 to 1,242 | 1,055 to 1,628 |
| Sums | 4,000 | 785 to 911 | 3,430 to 3,889 |
| Sums, in four partitions | 4,000 | 590 to 683 | 1,098 to 1,479 |

| the planner's median ms | e5d2cb5c | now |
| --- | --- | --- |
| A count; one that needs probes | 0.21; 0.57 | 0.12; 0.54 |
| A sum; one that needs probes | 1.04; 5.7 | 0.48; 4.6 |
| A max | 1.9 | 0.57 |
| `topk(10)`; `quantile(0.95)` | 3.0; 4.4 | 3.0; 4.7 |
| A count over 480,000 | 3.4 | 4.0 |
| A sum and a max over 480,000, later and on a busy machine | 40 and 41 | 27 and 26 |

Replays of half-size `day`, `adhoc` and `tail` kept their cost within 2%, and their share answered within 0.2 of a point. With only the temperatures' queries of `day`, six more seeds cost the same within 0.2%, and had no refusal against one. On the first seed it was the other way round.

## Mistakes

- **I meant to sort the keys,** so that a count's work would not follow the number of sensors. The parts that change and the sensors in doubt follow it anyway, and comparing the keys is under 20 µs. It was not built.
- **A key must be exact before a round may glance at it.** The simulation's witness found two that were true but too wide: for a device that its station had yet to read, and for a range whose two sides overlap. Both are now read.
- **A part that awaited nothing ignored its station's later vouches.** The slow twin showed that this hid a need for vouches.
- **New questions shared a memory only within 100 ms of each other.** The benchmark over 480,000 asks at just that gap, and showed no gain until it was raised to 500 ms.

## What is left

- **A flood's first 10 to 15 s.** The bands have yet to narrow, so most counts need probes. At 3,000 a second, 6,900 to 10,500 are refused as overloaded, all in the warm-up.
- **A count over 480,000 sensors is about a sixth dearer.** At 100 a second, each finds over 1,000 parts changed, and drawing one now does more. No other count comes in time to gain by it.
- **A divided site on two cores gains little for counts.** A coordinator needs to know what to expect, so its rounds never glance. Of 30 s in one profile, the planners' steps were 9.6, the accounts of cost 2.7, the collector 2.2, forgetting lanes 1.3, and parsing each text again 1.2.
- **A sum that needs probes is the widest gap.** Half of it finds the candidates: it ranks all 48,000 sensors, and judges each one that awaits a vouch. Ranks share no memory, and copy every term.
- **Each sample, a part's need for vouches starts at a long stride and is lowered twice** as thresholds come near. That is about a seventh of the drawing.
