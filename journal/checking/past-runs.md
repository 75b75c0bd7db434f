# Past runs, with one answering leader

These were the manual's figures until every server began to answer. They describe a design that has gone: one leader that held all
the evidence, the MessagePack field link and the earlier policy. "The present code" below is `499371a` or `febeb30`, shortly before the fifth release.
[Those of bd47c2e](figures-before-the-mending.md) came next, and [the manual](../../docs/performance.md) has today's.

The README of that time also gave these limits. Losing the leader refused queries for up to 0.4 s on one machine, 0.7 s across machines, 1.1 s with
1,000,000 sensors, and 0.8 to 2 s with thousands of field processes. With that many processes, the first large questions after a start were refused for 4 to 6 s.
Restarting a field process that held half of 100,000 sensors caused about a second of refusals.

## Method

Unless a section says otherwise, a figure is from `bracket bench --workload DIR`: 100,000 sensors in 4,000 stations,
3,000 queries/s through the Go client, three servers, 120 s, and every reply judged. Costs are per second after the 30 s warm-up. The servers,
the field and the sender shared 9 to 11 cores of a 32-core AMD EPYC virtual machine, on loopback, with two or three other runs beside them.
Several figures in a cell are seeds 21, 22 and 23 in turn, which were not used for tuning. No run on this page had a wrong, stale or backward
reply, or dropped a sensor. [Real machines](real-machines.md) has the fault runs on separate machines.

Figures are from `5530891`, the fourth release, unless they name another commit. The present code has the same policy, and [the same cost](#against-the-first-whole-version).

The workloads `day`, `storm`, `adhoc`, `tail`, `failover` and `lone` are Halden's acceptance set, which is not in this
repository. The recordings are `day` with measured signals. The others come from [`bracket generate`](../../docs/workloads.md).

## Field cost

![Sensor cost against the best baseline](../planning/sensor-cost.svg)

Baselines are the [best settings found](../planning/baselines.md) for each workload. They were run with `bracket replay` at `8c274d3`, as was the second table.
Every run in this section was valid, except `adhoc` on seed 21, whose cost does not count.

| workload | sensor cost | best baseline's | ratio | field cost | answered |
| --- | --- | --- | --- | --- | --- |
| `day` | 3,238, 3,413, 3,206 | 4,820, 5,016, 4,685 | 0.67, 0.68, 0.68 | 7,209, 7,385, 7,090 | 99.99% |
| recordings | 7,598, 8,088, 7,506 | 21,574, 21,890, 20,617 | 0.35, 0.37, 0.36 | 11,627, 12,117, 11,536 | 99.99% |
| `adhoc`, seed 22 | 35,896 | 54,170 | 0.66 | 39,924 | 99.73% |
| `storm`, last 30 s | | | | 951, 969 | 99.99% |
| `lone`: one sensor a station, 10,000 sensors; seed 21 | 497 | | | 19,179 | 100% |

`adhoc` has little to spare in the 10 s after its new questions begin. On seed 21 that class was 98.4% good, on a busy machine. Alone on 32 cores, three runs of 42 s
were valid, with 99.03 to 99.49%. [The journal](../planning/the-cold-start.md#adhoc-at-its-edge) lists every run.

On seed 21, streaming costs 30,571 on `lone`, and `poll` 883 at the end of `storm`. Streaming costs about 306,000 on the others.
Vouches are over half of `day`'s field cost, and every policy that uses promises pays them, so the field cost is 0.82 to 0.84 of the
baseline's. [Half is out of reach](../planning/the-last-few-percent.md#how-much-there-is-to-find) there. On the recordings it is 0.46 to 0.47. The one baseline that also ran on real
servers, on an earlier commit, cost within 0.2% of its replay.

The next rows are seed 11, which was also looked at while tuning.

| workload | sensor cost | field cost | best baseline's sensor cost | its field cost |
| --- | --- | --- | --- | --- |
| `wind` | 10,370 | 11,670 | 24,045 | 25,332 |
| `water` | 4,578 | 25,462 | 5,310 | 26,055 |
| `datacentre` | 2,955 | 3,711 | 3,760 | 4,516 |
| `day`, with the scripts asking decisions | 2,239 | 6,172 | | |

**From cold**, the first 30 s of `day` cost 588,000 to 620,000 in all, about as much as two seconds of streaming. About 1,500
queries are refused meanwhile, while the first probes go out.

## Against the first whole version

`day`, seed 24, alone on a 32-core virtual machine. The two commits ran alternately, three times each. The host was busy, most of all in the first pair of runs.
The older version's first run had 4,950 late replies, so its figures do not count.

| | `first-whole-version` (`b6f4e94`) | the present code (`499371a`) |
| --- | --- | --- |
| valid | no, yes, yes | yes, yes, yes |
| sensor cost | 9,232, 7,249, 7,310 | 3,493, 3,492, 3,458 |
| field cost | 27,533, 15,942, 15,259 | 7,448, 7,448, 7,413 |
| p99 of 200 ms queries, ms | 204, 118, 115 | 117, 105, 106 |
| leader, cores | 1.84, 2.15, 2.21 | 1.00, 1.08, 1.07 |
| a follower, cores | 0.90 to 1.17 | 0.46 to 0.54 |
| the largest server, MB | 290 to 304 | 359 to 375 |

The busy host raised the older version's cost, so **the fair comparison is with 11,030**. On a quiet host it cost 11,867 (not valid), 11,020 and 11,044, alternating with `febeb30`,
which is one small change before the present code. That cost 7,438, 7,453 and 7,421, and its leader took 0.82 to 0.91 cores.

The leader's CPU depends on where it runs. It took 1.3 to 1.4 cores in the runs of the first table, on a busy machine.
The median reply takes 52 ms, most of it waiting for the slowest sensor's signal.

## Faults

All 11 runs were valid. Those of five servers or of SIGTERM, and the times after a blackout and in hand-overs, are from `42a9317`, as is the soak.

| workload | servers | worst second's cost | longest run of refusals after losing the leader, ms |
| --- | --- | --- | --- |
| `tail` | 3 | 30,135, 33,128 | |
| `tail`, seed 21 | 5 | 29,864 | |
| `failover` | 3 | 26,954, 25,973 | 216, 214 |
| `failover` | 5 | 20,346, 25,481, 20,013 | 223, 257, 263 |
| `failover`, seeds 21 and 22, with a second server killed at each fault | 5 | 25,214, 24,691 | 254, 251 |
| `day`, seed 21, with the leader sent SIGTERM six times | 3 | 10,086 | 40 |

Killing, pausing, cutting off or rewinding the leader alone refuses up to 220 queries, and wiping a follower at most 9. The six planned
hand-overs had 2, 0, 2, 6, 3 and 2 refusals. After a blackout, answers resume 1.0 to 1.4 s after the servers start, from the stations' snapshots.
The present code [refuses for about 0.1 s longer](../servers/late-after-an-election.md) after losing a leader, and these runs have not been repeated on it.
`tail`'s worst second costs 4.2 to 4.5 times `day`'s mean, because sound sensors make up for those that are slow or cut off.

The independent [audit](../../audit/README.md) sends each query to one server, with no retry. It passed seven runs on one machine: `tail`, `failover` with 3 and
5 servers, two of five failing at once, inventory changes with a rolling restart over TLS, streams, and marks of service.
[On 20 machines it failed](independent-audit.md). `tail` has also failed on a busier machine. [The journal](independent-audit.md) lists each run.

A 30-minute `soak` of 5,000 sensors at 300 queries/s (seed 31, four cores) had 58 server faults and 113 field faults. It was **valid**, with its worst
class 99.89% good. A server's memory stayed under 53 MB and its disk under 1.7 MB. After the first 5 minutes, the field cost of each 5 minutes was
between 382 and 420. The faults restart servers too often to show a slow leak.

## Query rate

Seed 24, with everything on one machine. The sender puts off collecting its garbage, for up to 4 GB. A program that does not may stall itself.

At 30,000 queries/s for 50 s, on 24 cores, at commit `8c274d3`. The same workload at 3,000 queries/s ran on 8 other cores. All 12 runs were valid.

| workload | field cost | at 3,000 queries/s | ratio | p99 of 200 ms queries, ms | leader, cores |
| --- | --- | --- | --- | --- | --- |
| `day` | 8,436, 8,451, 8,344 | 7,016, 7,029, 7,016 | 1.20 | 104, 105, 106 | 1.2 to 1.3 |
| `storm` | 4,719, 4,687, 4,699 | 4,444, 4,471, 4,485 | 1.05 | 90, 94, 95 | 0.7 |

The rest is from [`pinned.sh`](../../docs/benchmarking.md) on a quiet 32-core machine: `day`, seed 31, for 40 s from cold, at commit `42a9317`,
with **two cores for each server** and two or four senders. Most runs of one server and of three ran side by side, on separate cores.
The rate was lowered after each invalid run. Rates in bold were valid three times in three.

| servers | queries/s | late replies in each run | leader, cores | MB |
| --- | --- | --- | --- | --- |
| 1 | **10,000** | 0, 0, 0 | 0.8 to 0.9 | 309 |
| 1 | 15,000 | 81 | 1.0 | 310 |
| 1 | 20,000 | 0, 407 | 1.1 | 316 |
| 1 | 30,000 | 42 | 1.2 | 323 |
| 1 | 45,000 | 227 | 1.4 | 339 |
| 3 | **30,000** | 0, 0, 0 | 1.0 to 1.1 | 322 |
| 3 | 45,000 | 0, 3 | 1.1 | 323 |
| 3 | 60,000 | 1,069 | 1.3 | 324 |
| 5 | **60,000** | 0, 0, 0 | 1.1 to 1.3 | 353 |
| 5 | 90,000 | 124 | 1.4 | 347 |
| 5, with four cores each and a `POST /v1/query` for each query | **15,000** | 0, 0, 0 | 1.7 to 1.8 | 330 |
| the same | 20,000 | 0, 7 | 2.2 to 2.3 | 332 |
| the same | 30,000 | 13 | 2.4 | 347 |

**The cold start sets these limits.** Every late reply was to a query of the first second, except for 6 at 30 s in the last row.
Every class was at least 99.9% good in every run. [The cause](../planning/the-cold-start.md#at-45000-queries-a-second) is a short stall of the server's two cores.
The fourth release is late in fewer such starts, but this table has not been measured since.

**Beyond the highest rate**, also at `42a9317`. One server on two cores got 30,000 queries/s from cold, then 120,000 and 240,000 for 4 s each, then 30,000 again,
from six senders. In three runs, **no reply was late**, and the server held at most 353 MB.

| queries/s | answers in each second | the rest |
| --- | --- | --- |
| 120,000 | 93,000 to 110,000 | refused in time |
| 240,000 | 84,000 to 98,000 | refused in time |
| 30,000 again | 30,000, from the first second | |

This holds only for [streams](../../docs/http-api.md).
A `POST` costs as much to refuse as to answer: at 60,000 a second, 92% of that server's replies were late, almost none was an answer, and it held 864 MB (one run, before `3116295`).

`selectors`, with over 50,000 distinct selectors in two minutes, was valid on seed 21 at `42a9317`, with 493 MB on the leader.

## A million sensors

`day` at ten times the size, seed 21, with 30,000 queries/s for 120 s, and the leader killed at 75 s. It was sent with
[`bracket load`](../../docs/benchmarking.md) over TLS to five servers on separate 8-core virtual machines, with the field on two more, at `42a9317`.
The checker allowed 4 ms of clock error and of skew. **Neither run was valid, because of late replies**, so these costs and times do not count as results.

| | two runs |
| --- | --- |
| late, of 3,602,523 | 12 and 892 |
| the worst class | 99.8 and 99.4% good |
| field cost | 64,126 and 62,926 |
| p99 of 200 ms queries, ms | 155 and 163 |
| longest run of refusals after the kill, ms | 1,135 and 1,119 |
| leader, cores | 2.4 and 2.4 |
| the largest server, MB | 2,914 and 2,835 |

The sender itself stalled, for up to 148 and 448 ms, which probably explains most of those replies. In the second run about 90 more were the client's own refusals,
the first of them in the cold start, which refuses most counts for about 15 s. There is little to spare: the second release was valid in three runs on one set
of machines, and not on another. On one 32-core machine, `9dae6cc` was valid once in three. [The journal](a-million-sensors.md) lists every run.

## Against a time-series database

Prometheus 3.13.5 and VictoriaMetrics 1.151.0 each had two cores, were fed all 100,000 samples a second of `day` (seed 31), and were
[asked a share of its queries](one-of-each-in-the-lab.md) for 30 s, three times. Ten such runs shared a 32-core machine. **Their values carry no bound**,
and the feed had none of the field's delays. A value is *off* if it is more than half the accuracy from the truth throughout its query.

| system | queries/s | late | off | median age of the newest sample | cores | MB |
| --- | --- | --- | --- | --- | --- | --- |
| Prometheus | 10 | 2.3 to 4.0% | 0 | 47 to 49 ms | 0.8 | 354 to 374 |
| Prometheus | 40 | 6.3 to 8.9% | 0.2 to 0.5% | 66 to 170 ms | 1.6 to 1.7 | 488 to 537 |
| VictoriaMetrics | 10 | 6.3 to 8.3% | 1.7% | 1.8 to 3.7 s | 0.9 to 1.0 | 219 to 246 |
| Prometheus, without the counts | 818 | 0 | 1 of 24,532 | 47 to 49 ms | 1.6 | 352 to 367 |
| Prometheus, without the counts | 1,226 | 0.02 to 1.9% | 0.1 to 11% | 0.4 to 1.9 s | 2.0 | 372 to 385 |
| VictoriaMetrics, without the counts | 244 | at most 1 of 7,330 | 0.2% | 3.5 to 3.6 s | 1.1 | 180 to 187 |
| VictoriaMetrics, without the counts | 489 | 2.8 to 6.7% | 0.3% | 2.2 to 4.5 s | 1.8 | 230 to 246 |

With the counts, neither kept the deadlines at the lowest rate tried. Streaming costs about 306,000 a second in the field. One Bracket server
on two cores at `42a9317` was valid three times in three at 10,000 queries/s [of the whole mix](#query-rate), at a field cost of 7,800. That is 12 times the rate
that Prometheus kept without the counts. In one run at 45,000, it was late only in its first second from cold, and the databases were not asked until after the warm-up.
Recording rules were not tried: they would serve the questions that recur much faster, with older values.

## Single operations

These are from the shared 32-core machine while it was busy. They are of the second release or earlier, and have not been timed on the present code.

| operation | time | command |
| --- | --- | --- |
| choosing among 48,000 probes for a count, a sum, a min | 0.27, 0.38, 0.58 to 0.65 ms; counts and sums within 0.13% of the fractional bound, or that bound rounded up | `go test -bench . ./internal/engine/cover` |
| reading an inventory of 100,000 and 1,000,000 rows | 0.30 and 2.2 s | `go test -bench Read ./internal/model/inventory` |
| applying them to three idle servers on 10 cores, three times at `c7eab30` | 0.81 to 0.87 s, and 8.1 to 8.5 s | `bracket inventory apply` |
| applying 100,000 rows at 3,000 queries/s, 16 times at `964e6f4` | 2.6 to 2.9 s; no late reply, and at most 12 refusals | `bracket inventory apply` |
| electing a leader after the last one's connections close, or after it is cut off | median 21 and 142 ms | `go test ./internal/cluster -run '^$' -bench Failover -benchtime 30x` |
| reading 100 sensors from one device: adjacent Modbus registers, scattered ones, encrypted OPC UA | 0.40, 10 and 2.3 ms | `go test -run '^$' -bench Read ./internal/field/device` |

Median reply times in ms under `bracket up --policy adaptive`, with a 3 s deadline, through the command, HTTP and Python:

| feature | 300 sensors | 48,000 sensors |
| --- | --- | --- |
| plain | 133, 90, 91 | 153, 99, 105 |
| decision | 64, 32, 13 | 32, 6, 8 |
| relative accuracy | 124, 106, 117 | 38, 11, 10 |
| `!=` and `=~` | 152, 118, 93 | 125, 113, 100 |
| `by` | 120, 114, 84 | 123, 95, 100 |
| `list` | 65, 67, 66 | 147, 104, 121 |
| `sampled_after` | 1,148, 1,121, 1,115 | 2,071, 2,001, 1,958 |
| `explain` | 155, 84, 128 | 633, 144, 557 |
| watch | 119, 79, 120 | 146, 121, 91 |
