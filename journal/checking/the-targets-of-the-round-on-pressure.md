# The targets of the round on pressure

Each target stands beside what was measured at the round's end. The runs are in [the last figures](the-round-on-pressure-measured.md) and [the last runs on real machines](the-last-runs-on-real-machines.md).
"Earlier" marks a figure from [an earlier part of the round](where-the-round-on-pressure-stands.md) that was not taken again. Figures before the round are d92c87f0's.

## Pressure

| target | measured | |
| --- | --- | --- |
| Six stories valid three times in three, by both callers | `trip`: 3 and 3, where d92c87f0 had 1 and 0. The other five: 14 of 15 by the Go client, and 11 of 15 with `--plain`. | missed |
| `trip` under TLS, and with each query sent twice | Not run three times on the final code. | not shown |
| Both cases of a jammed link and a divided site | 12 of 12, and 9 of 9 (earlier) | met |
| `late-in-a-flood` and `late-in-a-cold-start`, ten in ten | The first still fails. The second held 15 times in 16 (earlier). | missed |
| The two known bugs of overload, inverted | They pass. On real processes, a divided site takes 12 to 15 s to recover from a restart of its field, where the rule allows 9 (earlier). | in simulation only |
| 90%, 90% and 75% of the best rate, at 2, 5 and 10 times | 7 curves of 12 against the ramp's best, and 2 against the best seen. The lowest level was 75%. Other callers had 99.2% or more. | missed |
| Stalls of 40 ms in 100 | Valid four times in four (earlier) | met |
| A crowd drains in 150 ms | 167 ms (earlier) | missed |
| A query over HTTP/1.1 in 25 µs | 21 µs (earlier) | met |
| 3,000 new counts a second; a new sum in 1 ms | Valid at 1,000, and not at 2,000; 1.3 ms | missed |
| `day` at most 2% dearer, and no later | 0.98 of the cost, with a p99 of 116 to 124 ms against 118 to 127 | met |

**One thing got worse.** A server of four cores [no longer reliably answers 60,000 recurring queries a second](../servers/a-gate-that-stays-shut.md): two runs of six were valid, against three of three. No check of the round had asked that many of one server.

## Scale

| target | measured | |
| --- | --- | --- |
| A million sensors with a kill, three in three, with a third less CPU | 2 of 3, and earlier 3 of 3. About a quarter less CPU, against another day's figure. | missed |
| Five million on nine servers, three in three | None of four. The last answered 96.3%, while the servers lost 23% of their time. | missed |
| Ten million, with 2.5 cores and 5 GB live | One run, not valid: 94.4% answered, 3.3 cores, 4.9 GB (earlier) | missed |
| An idle node in 0.015 cores; a frame in 35 µs | 0.014; 32 to 45 µs (earlier) | met; on the line |
| Three copies within 3 minutes, at a million sensors | 61 s, at that size only in virtual time (earlier) | met in replay |
| Two of five lost, answered within 30 s | 10.5 s (earlier) | met |
| The brief's test, valid on 1,000 machines | 500 was the most to be had, and none of three runs there was valid. One on 20 was. | missed |

## Field cost

These are replays of unseen seeds, one run each, unless a row says otherwise. Ratios are to d92c87f0, or to fresh queries where there is an age.

| target | measured | bytes | |
| --- | --- | --- | --- |
| Every query at 5 s: `day` 0.45 | 0.47, with a floor of 0.44. On real processes 0.60, in the one valid run of three. | 0.65 | missed |
| The same on the sites, 0.60 | 0.62 | 0.68 | missed |
| Any mix of ages, 1.02 | Up to 1.00 when calm, and 1.13 with faults | 1.01; 1.11 | missed |
| 99% of aged replies within 10 ms | 99.5% in replay. On real processes the median was 6 ms, and the p99 57. | | in replay only |
| 25 Modbus points: 150 MB a month if asked, 20 if not | 72 and 0 (earlier) | | met |
| Full `tail`, 14,000 | 14,056. On real processes, 14,179 to 14,374 against 16,378 to 16,468. | 0.91 | missed |
| `failover`, 0.9 | 0.897 on four seeds, and earlier 0.93 on others | 0.93 | on the line |
| `trip`, 0.9 | 0.90 on real processes at full size, and 1.00 in a small replay. The floor is about 0.85. | 0.90; 0.99 | on the line |
| 24 faulty sites: mean 0.94, worst 1.02 | 0.940 and 1.021 | 0.96 | on the line |
| A cold start's excess, 360,000 | 339,000 | 0.95 | met |
| Calm sites no dearer | 0.98 to 1.00 | 1.00 | met |
| Site 7335 valid on seeds 1 to 6 | All six, and 17 of 18 others | | met |

The lead over the best published method is 1.3 times on new sites, and none with an age of 5 s. That is far from twice.

## The house

| target | measured | |
| --- | --- | --- |
| The known wrong answers closed | [Closed](where-the-round-on-pressure-stands.md#the-wrong-answers). The last checks found two more in older instants, [both](../bugs/an-aged-answer-went-back.md) [fixed](../bugs/a-refusal-about-a-still.md), and [one in an alarm](../bugs/no-inside-a-margin-after-a-crash.md), also fixed. **[One in the feed](../bugs/bug-r3-10-newer-fed-value-dropped.md#an-idle-station-learns-of-a-stop-too-late) is cured, except on a server's own machine,** and `instant_ms` can be late on a divided site. | part of a new one open |
| 2,000 new seeds of every search | [75 of the 118 searches](the-last-checks-of-the-round-on-pressure.md) | missed |
| An upgrade under load; five releases' stored data | Two of two on quiet cores; all 469 checks | met |
| The jobs of a site in service | Nine were done from the manual by a new user, and DNP3 and summaries were built (earlier). DNP3 has met only mocks. | met |
| A manual of 45,000 words | 55,000, from 100,000 | missed |
| `make test` in 10 minutes on two cores | 16 on a busy machine | missed |
| `.ci/run` in 15 minutes | 15 and 18 in the last two runs, and earlier 10 to 12. The host was taking time, but we did not show that to be the cause. | missed at the end |

## What to take up next

First have the cure of the feed's wrong answer tested independently, since it came in the last minutes, and extend it to a station on a server's own machine. Then:

1. **Recurring queries near a server's limit.** It is the one collapse that the round made, and only part of its cause is known.
2. **The onset of slow sensors,** when most servers are short of time. It failed the last run on 500 machines, and slow sensors [multiply field cost by 4.5](where-the-time-goes.md#on-500-machines). `tail`'s worst class has also come nearer to its limit.
3. **Divided sites on robbed machines.** The client can avoid a robbed server, but a query that needs its partitions may not.
4. **Callers with no client library** fail when a centre is lost, and under TLS with a blackout.
5. **The return from a blackout** uses most of the 10 s that are excused.
6. **Older instants on real processes,** whose servers fall behind at each still.

Smaller leads:

- Overload seed 9664, when given ages, leaves 1,245 of a flooder's queries late. That is not traced.
- The client's third try, and a catching-up server's ignoring of frames, are not in the seeded simulation. The turnstile for POSTs is still apart from the gate.
- An unfinished check of an on-demand sensor's limit gives a refusal with open bounds. We keep that, since the limits are what is in doubt.
- `bench` and `replay` cannot judge when-asked sensors, and the audit does not know `spread`.
