# A generator trips

## The problem

In the story `trip`, all 100,000 sensors sample at the same moment, and up to 5,000 queries leave in the 25 ms after it. Then a generator is lost, and 60 scripts begin to ask new questions with deadlines of 200 ms.
No run had been valid. Earlier entries put that down to CPU, because `trip` had once been valid in replay.

## The worst class was not CPU

We replayed it again (seed 1, 120 s), where work takes no time, and it was not valid: 97.95% of `max` was good just after the trip. Some of those were refused within 3 ms.
A print of each blocker showed sensors whose probes were to leave 2 to 6 s later.

Large plans keep to a pace of 33,000 probes a second. A plan could go three times as fast, but only if that cleared the whole queue in time. Otherwise it joined the end.
Its query was refused, the next query planned the same sensors for the next sample, and the queue grew. One `avg(frequency)` was billed for 130,993 probes of its 5,000 or so sensors.

Now a plan that would fit its deadline by itself is spread over that time, whatever is waiting. The pace still orders all plans that have time to wait.

| 200 ms `max` answered, in 16 s that include the cold start | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| before | 79.9% | 34.1% | 88.2% |
| after | 100% | 100% | 100% |

Every other class also reached 100.00%.

## Seeing a burst on a busy machine

Our machine was too busy to judge lateness. So `bracket replay --cpu-time 1` now charges each turn of a node the CPU time that it really took, as if the node had a core to itself.
The field, the codecs and HTTP still cost nothing. Runs differ with the machine's load, by a factor of ten in refusals, so only builds that ran side by side are compared below.

At the worst moment, one server applied 15,000 pushes and all the vouches in 60 ms, and then saw 56,000 probes. Its engine was busy for 330 ms without a break.

| refusals after the first second, three servers | seed 1 | seed 3 |
| --- | --- | --- |
| the new pace, and [less work for each query](overload-that-fed-itself.md) | 160 | 16 |
| and work moves ahead once it has under 150 ms left | 15 | 5 |
| and a dear round gets about six looks in its time, and a paced plan ends 50 ms sooner | 8 | 2 |

The second row mends an old mistake. Slack stopped at zero, so a 500 ms query that had waited 110 ms tied with a 200 ms round that had 50 ms left, and won by being smaller.
Its first form had a mistake of its own. A long query is given up with a third of its time left, which is before it would have been hastened. So one caller's 200 ms queries kept out 99% of its 1 s counts.

We also let large rounds have three quarters of a slice that has grown, where they had a fixed 1.5 ms. By itself that showed nothing: refusals went from 593 to 217 on one seed, and from 56 to 220 on the other.

## Frames must come first

A batch of frames had no bound, and one step applied frames for 37 ms. We cut batches to 512 reports' worth, and counted a vouch by its sensors. That was meant only to shorten the step.

| refusals on seed 1, on a busier machine | this | beside it, with no bound |
| --- | --- | --- |
| 1,024 from each stream in a tick | 16,854 | 1,104 |
| the same, and the planner gets 1 ms while frames wait | 8,633 | 4,119 |
| 4,096, and 1 ms | 2,201 | 4,119 |

The first row was a surprise. With short pieces the planner got half of the core, while the evidence that it wanted stood in the queue. Rounds probably took that evidence for late, and probed for it.
So the unbounded batch had been doing good by accident. We kept the last row, although it allows a longer step than we wanted.

## More cores: partitions, or planning on other goroutines

| share of the engines' time on `trip` | |
| --- | --- |
| applying frames, and acknowledging pushes | 31% |
| pricing promises | 30% |
| the planner, without its large rounds | 19% |

Planning on other goroutines could take away little more than that last row, and pricing already moves to another core when the engine is behind. Partitions divide all three.
With four, and the first row's build, seed 3 had 1 refusal where one partition had 102. So we did not build the other design. That rests on this profile, and not on a trial.

## On real processes

These are single runs of 52 s (seed 1, three servers), on a virtual machine with 32 cores. No reply was wrong, but only the run with eight partitions was valid. That is the seed that we tuned on.

| cores | partitions | caller | bad refusals | worst class | late |
| --- | --- | --- | --- | --- | --- |
| 32 | 1 | Go client | 845 | 89.5% | 0 |
| 32 | 4 | Go client | 113 | 97.4% | 0 |
| 32 | 8 | Go client | 33 | 99.3% | 0 |
| 16, with the first row of the table about frames | 1 | Go client | 5,557 | 65% | 0 |
| the same | 4 | Go client | 2,122 | 74% | 30 |
| the same | 1 | `--plain` | 13,039 | 55% | 3,389 |
| the same | 4 | `--plain` | 23,299 | 45% | 16,327 |

Of the 113, 107 were sent in the first burst after the trip. The simulated field was over 20 ms behind for 0.5% of that run. The plain sender could not keep its own timetable.
Four earlier runs say nothing, because the host took 478 and 725 core-seconds from the two pairs. Later runs touched 40 GB of memory first, and only one of 15 was starved. That may be chance.

A site of this size is still one partition by default, since four took 1.67 cores on each server where one took 0.97.

## The other stories

Each ran once at full size, for 50 or 55 s, on seed 7, which we had not tuned on. Each had one partition, and 10 to 16 cores beside other runs.

| workload | Go client | `--plain` |
| --- | --- | --- |
| `clouds`, `heatwave`, `market` | valid, with no bad refusal | valid, with no bad refusal |
| `evening` | valid, with no bad refusal | Not valid, because the sender fell 366 ms behind. No reply was late or bad. |
| `storm` | valid | Not valid, because one reply in the first second was 28 ms late. |
| `adhoc` | valid, with a worst class of 99.5% | not run |
| `tail` | not run | Valid, with no late reply. So the four that an outside caller once had remain untraced. |
