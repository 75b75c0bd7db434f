# The cost of the simulated field

**Problem.** The simulated field took [2 to 2.7 of the 8 cores](../servers/working-within-eight-cores.md) that it shares with the servers and the sender.
At a microsecond for each of 100,000 samples a second, it should take 0.1. Nobody had measured whether it kept its own timetable.

Figures are single runs of 46 s on one 8-core virtual machine, with CPU read over 10 s after the warm-up. The same build varied by about a fifth,
and the servers changed between tables, so compare only within one.

## Waking cost more than simulating

On `day`, the field's profile had a third in the simulation. The rest was 63,000 switches of thread a second: each of 20 programs woke every 2 ms and for every message,
and each time woke Go's monitor thread too, which alone had a fifth. So the 20 field processes now share a program. Each keeps its own stations, links and key, and the servers see no change.

| `day` | cores | switches a second | memory | field cost |
| --- | --- | --- | --- | --- |
| 20 programs | 1.69 | 63,000 | 2,220 MB | 7,306 |
| The same, and the meter no longer encodes what the sockets count | 1.55 | 62,000 | 2,180 MB | 7,358 |
| 4 programs, each one loop on one thread (80914a7) | 0.75 | 17,000 | 860 MB | 7,304 |
| 2 of those | 0.56 | 9,800 | 700 MB | 7,313 |
| 1 of those | 0.45 | 5,600 | 620 MB | 7,326 |

With four, site 8 went from 2.11 cores to 1.00, and that run was valid.

## The field was late

The report now has `field_lag`: the share of the time for which a field process had work overdue by 5, 10, 20 and 50 ms. On `day` it is nearly nothing.
But `trip` asks in lockstep, and a contact takes about 17 µs. With four threads the field was over 20 ms behind for a tenth of the time, while the machine was on average half idle.
Real stations have a processor each, so the refusals that this causes are the bench's own. We had chosen four by looking only at means.

| | cores on `day` | cores on `trip` | over 20 ms behind | over 50 ms | bad refusals on `trip` |
| --- | --- | --- | --- | --- | --- |
| 4 programs of one thread | 0.53 | 0.93 | 10.5% | 4.0% | 706 |
| **1 program of 8 threads, a goroutine for each field process** | 0.46 | 0.92 | 2.4% | 0.6% | 478 |
| The same at the servers' priority | | 1.02 | 2.2% | 0.6% | 720, and 3 late |

We expected eight threads to cost more in waking than one. They hardly do, because all the goroutines sleep until the same multiple of 2 ms.
We also suspected the low priority. Without it the field was no more punctual, and replies came late. It stays.

## A contact

Site 8 has 26,000 contacts a second, and they are most of its field. Learning a profile takes about 5 µs, choosing a band 4, and the codec 3.

| change | gain by itself | kept |
| --- | --- | --- |
| Look up the smoothers' gains, which depend only on the number of steps | learning from 6.5 to 5.3 µs | yes |
| Write and read bits a word at a time, with no branch on the open byte | a frame of four reports: writing from 6.6 to 5.3 µs, reading from 9.1 to 8.9 | no |
| A short path for bits that fit the open byte | writing 5.2 µs, reading 9.6 | no |

The codec's time is in its hundred calls for each report, and either change would save about 0.01 cores. These three were timed on a busy machine.

## The sender

It takes 0.3 to 0.5 cores at 3,000 queries a second: about half is the client library, and a quarter is waking threads.
Two threads instead of eight saved 0.02 to 0.04 cores, which is within the noise. A sixth is page faults, since it puts off collection. We kept that, as a pause of the sender is a late reply.

The plain sender used an `http.Transport`, which dials for each request that finds no idle connection, and keeps two goroutines for each connection.
It now has a pool for each server, open from the start with as many connections as queries leave in the busiest 200 ms. It decodes only the tries that are still wanted.
On `day` that took it from 0.83 to 0.65 cores and from 1,630 to 900 MB, and its worst lag from 19 to 6 ms. Each connection first asks for `/healthz`: a server closes one that has made no request in 10 s.

## On a slower machine

An hour later the same machine was slower: the unchanged sender took 0.57 cores on `day`, where it had taken 0.31. The earlier build in brackets has 20 programs, and also the servers as they were then.

| | field's cores | over 20 ms behind | result |
| --- | --- | --- | --- |
| `day` | 0.90 | 0 | valid |
| `market` | 0.99 (1.88) | 0.02% | valid (worst class 83%) |
| site 8 | 1.44 | 0.6% | worst class 95.7% |
| `trip` | 1.30 | 9.6% | 631 late, worst class 71% |
| `trip`, with four programs of one thread | 1.21 | 26% | 2,117 late, worst class 67% |
| `trip`, plain | 1.32 (1.75) | 32% | 46,801 late (121,075) |

The plain sender took 0.92 cores there (2.12), but still sent 1% of its queries 850 ms late. On these 8 cores it cannot apply `trip`'s load. We did not try it on cores of its own.

## Four hours

`day` at a tenth of the sensors, with all 3,000 queries a second, is valid over four hours of replay: 43 million replies, none wrong, and a worst class of 99.19%.
Of 1,033 bad refusals, 971 were in the class `min` at 200 ms. All were `too_slow`. It took 33 minutes.

## Left

- The field is still four times its roofline on `day`. A third is the kernel, mostly 4,000 messages a second. The largest item of the rest is cache misses: a signal goes into the wheel, and later to a member that has gone cold.
- Sites with many contacts take 0.9 to 1.2 cores, and a burst still puts the field behind. Only a cheaper contact would mend either.
- A third of a replay is the field, and its profile is flat. Replay was not made faster, apart from the learning.
