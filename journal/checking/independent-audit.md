# An audit that shares nothing with the product

## The problem

`bracket bench` was written beside the server, and sends through the Go client. A misreading of a promise could be in
both, and the client's failover hides a server that is late or silent.

## The choice

`audit/` was written from the promises and the docs, without reading the server or the first checker. It calls each
server directly and never retries. The price is that it must excuse the server that a fault struck.

It searches every millisecond of a window for one instant that fits the whole reply. Samples change on whole
milliseconds, so the search is exact. No other method was tried.

To see that it bites on real data, a clean recording of 30,109 replies was shifted by 100 ms. It then showed 725 wrong,
197 stale and 252 dropped replies.

## What the first runs found

Thirteen runs gave 1.98 million replies, on one shared 32-core machine whose load average was 28 to 53. None was wrong,
too wide, stale or backwards, and none dropped a sensor. The default policy was `adaptive`.

| finding | frames in the Raft log | frames off it (cf340ee) |
| --- | --- | --- |
| `failover`, 3 servers: bad replies | 30,608 of 150,818 | 3 of 152,505 |
| its late replies, and those during the recorder's own stalls | 625 and 5,386 | 0 and 0 |
| its median acknowledgement | 251 ms | 70 ms |
| `tail`'s faults with two of 5 servers failing: bad replies | 4,409 of 153,299 | 1,802 of 153,491 |

The machine was busier for the first `failover` run, so that row does not measure the change alone. Most of the bad
replies that were read were `overloaded` refusals at physical limits, given at the deadline while sensors were slow.
Two more faults showed in both versions: a `reachable` part wider than the accuracy, and a `sampled_after` refusal at
physical limits with no explanation.

## After streams and hand-overs

These runs had 100,000 sensors and 3,000 queries/s for 120 s. Everything ran on 10 cores of a shared 32-core machine.
Each was run once, and every run is listed. All passed: no reply was wrong, too wide, late, stale or backwards, and none
dropped a sensor. A server that a fault struck is excused from its deadlines, as [the audit's page](../../audit/README.md) says.

| commit | workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- | --- |
| `389ee1d` | `day` 2, with `operations.sh` | 3 | 357,560 | 6 of 230,165 | 19 ms |
| `389ee1d` | two failing at once, 12 | 5 | 326,234 | 3 of 141,024 | 190 ms; 4,353 ms |
| `389ee1d` | `tail` 2 | 3 | 360,648 | 15 of 266,303 | |
| `389ee1d` | `failover` 2, half of the queries | 3 | 166,306 | 0 of 76,244 | 183 ms; 4,373 ms |
| `8568196` | `tail` 21 | 3 | 360,338 | 17 of 265,908 | |
| `8568196` | `failover` 21 | 3 | 333,854 | 2 of 152,709 | 181 ms; 4,272 ms |
| `8568196` | `failover` 22 | 5 | 339,512 | 3 of 176,151 | 180 ms; 4,251 ms |
| `8568196` | two failing at once, 23 | 5 | 326,064 | 3 of 140,679 | 177 ms; 4,265 ms |
| `8568196` | `day` 21, with `operations.sh` | 3 | 357,498 | 7 of 229,873 | 16 ms |
| `8568196` | `failover` 23, half of the queries | 3 | 166,364 | 4 of 75,846 | 173 ms; 4,245 ms |

A blackout kept every server down for 3,750 ms. In the rolling restarts, 2 of the other servers' 13,139 replies were not
good at `389ee1d`, and none of 12,774 at `8568196`. The cold start of the latter run gave 122 `overloaded` refusals in its first second.
`audit contract` passed all its tests: over TLS on both commits, and under `bracket up` at `8568196`.

The recorder cannot use the Go client. So where it sent half of the queries, `bracket load` sent the rest on streams, and
`bracket judge` checked them, which is not independent. Both halves were valid, with 180,324 and 179,907 replies and none
late. Outside the blackout, their longest runs of refusals were 211 and 249 ms.

### What the audit does not cover

These were tried with a script on both commits, on three servers with 5,100 sensors, over TLS. Only the upgrade's replies
were checked against the truth.

| tried | result at `8568196` |
| --- | --- |
| A stream's health lines, bad lines, oversized line and revoked token | As documented. At `389ee1d`, tag 0 was answered as if it were a query's; `42d7730` refuses it. |
| A query on a stream to a stopping leader | The `draining` line, and then its answer. |
| A stream whose client reads nothing | The client saw the connection fail after 7.1 s, and after 2.2 s at `389ee1d`. The documents say 2 s. The cause was not traced. |
| A 4 s query that must wait for new samples, with 3.7 s given as `spent_ms` or shown by `CLOCK` | Refused at once. With no time gone, it was answered. At `389ee1d` the query was too short to show a difference. |
| SIGTERM to the leader three times, under the Python client | No refusal in 273 queries, and none late. |
| Every disk emptied three times, with the field left running | The epoch went from 68 to 131, 132 and 133. No `version` seen was lower than before. |
| A server's certificate revoked, and only the client given the new `ca.pem` | The command, an open watch and a running Python client refused it. So did curl, with `--crlfile`. |
| Servers upgraded in turn from `b98026b` at 500 queries/s, with the old field and Go client | The audit passed on 14,931 replies. The old log, its token and a dry run of the old backup were accepted. |

On a fresh clone of `8568196` with empty Go caches, the README's commands worked as written, and `make test` passed in 73 s.

## After the change to a sum's price

`1b767cc` changed two constants of the policy, so five of the runs were repeated on it, with 8 cores of a shared 32-core
machine. Each was run once, and every run is listed. All passed, with no offence.

| workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- |
| `failover` 21 | 3 | 333,469 | 5 of 152,413 | 180 ms; 4,265 ms |
| `tail` 21 | 3 | 360,338 | 15 of 265,913 | |
| two failing at once, 23 | 5 | 326,060 | 3 of 140,677 | 173 ms; 4,264 ms |
| `day` 21, with `operations.sh` | 3 | 357,466 | 6 of 229,739 | 17 ms |
| `failover` 22 | 5 | 339,663 | 3 of 176,052 | 180 ms; 4,220 ms |

In the rolling restart, 1 of the other servers' 13,294 replies was not good. `audit contract` passed its 176 tests over TLS.
The run with half of the queries on streams and the scripted trials were not repeated. The audit does not measure field cost.

`c7eab30` drops a sensor's promise when its out-of-service mark changes. The audit sets no marks, so it does not reach that line. Three runs were repeated
on it, once each, side by side on 8 cores each, with 3 servers and seed 21. All passed, with no offence. Not good, of those judged: `failover` 7 of 152,731
(no answer for at most 178 ms at a fault, 4,316 ms at the blackout), `tail` 18 of 265,914, and `day` with `operations.sh` 2 of 230,653 (13 ms; its recorders stalled twice).

## After the changes to elections and relays

The recorder can now set out-of-service marks, and ask on streams. Its 20-machine runs repeat the faults, workload and seed of `8568196`.
No reply in any run below was wrong, too wide, stale or backwards, or dropped a sensor.

| commit | run | result |
| --- | --- | --- |
| `842ac47` | 20 machines | **Failed.** After a partition had healed, the next loss of a leader stopped answers for 1.1 to 1.3 s, five times. The Go client had 147 late replies and 16 failing classes, and the raw caller 3 and 34. |
| `d442487` | 20 machines | **Failed.** None was late, and answers stopped for at most 327 ms. But a one-way parting of the field from the leader caused refusals for 1.9 s. Nine classes failed at each sender, the worst with 83%. |
| `d54d3c4` | `failover` 1, with marks | **Failed**, with 77 late replies and 8 classes. The recorder stalled 90 times, on 6 cores that other work also used. |
| `d54d3c4` | `day` 1, with marks | **Failed**, with 237 late replies and 10 classes, on the same busy cores. |
| `d54d3c4` | a small `failover`, with marks, on streams | Passed, with 30,109 queries. |

The busy cores spoil the size of the two failures with marks, but nearly every burst of refusals in the `day` run sat on a mark. A profile showed why:
for one mark, each server built all that a new inventory needs, in about 80 ms of CPU.

Every change to an existing test since `f701e07` was read. One was a loosening: `261aa62` raised a limit on elections from 5 to 8.
`2ea9d9f` put it back, and mended the system instead. `93f6b08` replaced an assertion that forbade a probe which the contract requires.
With the fix that it guards undone, the new one fails too.

## The third release, at `42a9317`

By then `261aa62` had mended the elections, `0d2a4de` the relays, and `1ae2f8b` the cost of a mark. Each run was made once, and every run is listed.

**On 20 machines** the Go client's half was valid. The audit failed the raw caller's half for 31 late replies, 30 of them under packet loss, and found
nothing else. No server can hasten a caller's own resend. We changed neither the checker nor that machine's settings, and did not run it again.
The relays' failure had shown in only one of four partings,
so the two that passed here prove little. `TestProcessesReachTheirRelayAlthoughTheFieldHasJustSlowed` plays its likely cause.

**On one machine** all seven runs passed, with no offence. Each had 8 cores of its own, 100,000 sensors and 3,000 queries/s for 120 s.

| workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- |
| `tail` 21 | 3 | 360,338 | 21 of 265,908 | |
| `failover` 21 | 3 | 333,391 | 10 of 152,393 | 180 ms; 4,298 ms |
| `failover` 22 | 5 | 338,900 | 2 of 176,047 | 196 ms; 4,379 ms |
| two failing at once, 23 | 5 | 325,622 | 6 of 140,548 | 182 ms; 4,220 ms |
| `day` 21, with `operations.sh` | 3 | 357,478 | 2 of 229,825 | 17 ms |
| `failover` 23, with `-stream -http1` | 3 | 332,879 | 3 of 152,092 | 188 ms; 4,222 ms |
| `failover` 21, with `-marks 30` | 3 | 333,516 | 1 of 152,800 | 184 ms; 4,315 ms |

In the rolling restart, all 12,888 judged replies of the other servers were good. `audit contract` passed its 176 tests over TLS. With marks, 28 sensors went
out of service, and 643 replies skipped one. The scripted trials, such as the upgrade from an older build, were not repeated.

## Towards the fourth release

The scripts of the earlier runs were not kept, so they were written again from the docs, and the faults' order and times may differ. Followers campaign in the order of their
numbers, so the second server struck is now always the leader's would-be successor. The recorder [resends soon while packets are being lost](../callers/losing-packets.md#could-any-server-pass-the-audit-under-loss).

No reply in any run below was wrong, too wide, stale or backwards, or dropped a sensor.

| commit | run | result |
| --- | --- | --- |
| `dea6c7a` | a trial of the 20 machines' scripts, in network namespaces on 8 cores, with no loss, disk cap or clock step | **Failed**, with 4 replies late while the recorder stalled. The Go client's half was valid. An earlier start was abandoned, as our certificates named the wrong stations. |
| `dea6c7a` | two failing at once, 23 | Passed. |
| `dbc556b` | 20 machines, after [the cold start was mended](../planning/the-cold-start.md) | Both senders passed, with none late. The Go client's worst class was 99.19% good. One raw reply had 3.2 ms to spare, from a server that was being elected; the rest had 19.9 ms or more. |
| `29f5cd6` | the seven runs on one machine | **One failed**: with marks, two classes were 98.1 and 98.8% good. The rest passed. |

In the run on 20 machines the plan slipped by 1.5 s, so the recorder resent soon from 4 s before the loss, and not the 3 s allowed. In a second 16 s of loss, two recorders with
the kernel's usual wait had 0 and 32 late replies. The latter had another just before that loss, as its machine stalled.

At `29f5cd6`, these replies were not good, in the order of the table above: 111, 36, 2, 2, 4, 7 and 108. Other work filled the machine's other 16 cores during most of those runs.

### A server that wakes

The failing classes lost their replies in the quarter of a second after the paused leader woke. About 3,800 requests had waited in its sockets, and it took them for new.
It took 3 to 4 cores, where the run as a whole had 8 and needed over 4, and the other servers refused. We blamed those requests, but they were the smaller part:
it also relayed the field's old seeks, so every station sent a snapshot again. `12acabb` [mends both](../servers/waking-from-a-pause.md).

We first suspected this release's earlier giving up. A workload of five pauses with marks showed that the fault was older, and that `42a9317` had passed by luck:

| commit | refusals by the other two servers at each waking | failing classes |
| --- | --- | --- |
| `2da445c` | 0, 74, 140, 0, 42 | 4, and 4 late replies |
| `29f5cd6` | 0, 75, 1, 10, 20 | 2 |
| `29f5cd6`, while its CPU was read | 71, 40, 64, 0, 2 | 3 |

## The check at `12acabb`

Each run was made once, and every run is listed. No reply was wrong, too wide, stale or backwards, or dropped a sensor.

**On one machine** all seven runs passed, with no offence. Each had 8 cores, 100,000 sensors and 3,000 queries/s for 120 s. Other work ran on the machine's other 16 cores.

| workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- |
| `tail` 21 | 3 | 360,338 | 168 of 265,933 | |
| `failover` 21 | 3 | 332,331 | 1 of 152,568 | 198 ms; 4,398 ms |
| `failover` 22 | 5 | 338,193 | 1 of 176,046 | 218 ms; 4,463 ms |
| `failover` 23, with a second server killed at each fault | 5 | 323,630 | 0 of 140,497 | 219 ms; 4,595 ms |
| `day` 21, with `operations.sh` | 3 | 357,033 | 3 of 229,741 | 14 ms |
| `failover` 23, with `-stream -http1` | 3 | 332,196 | 2 of 152,142 | 190 ms; 4,343 ms |
| `failover` 21, with `-marks 30` | 3 | 332,326 | 2 of 152,665 | 205 ms; 4,500 ms |

In the rolling restart, all 13,153 judged replies of the other servers were good. `audit contract` passed its 176 tests over TLS, and 177 under `bracket up`.

`tail` had eight times as many bad refusals as at `42a9317`, so we then ran it on `2da445c` and `12acabb` side by side, while the whole machine was busier still. **Both failed** the rule
for refusals, with 895 and 834 not good, in 13 and 10 classes. That shows no difference between them, and that this workload needs a quiet machine.

**On 20 machines it failed**, at both senders, though the Go client had no late reply. Losing the leader caused refusals for 212 to 555 ms, against 176 to 303 at `dbc556b`.

| failure | what we saw |
| --- | --- |
| The Go client's counts within 200 ms, from 60 s, were 98.82% good | 45 queries were refused around 67 s, most as `overloaded`, 5 s after two servers had returned. The leader's machine had the longest pings, and 23 delayed ones against 4 to 11. Its answers took 79 ms on average in those 10 s, and 54 to 62 in six other stretches. No profile was taken. |
| 158 replies were late while the recorder stalled, from 49.3 s | Two servers had just returned. While a server is silent, Go's HTTP client dials once for each waiting request, and the handshakes then come together. The recorder's machine opened 13,052 connections in the run, and the other sender's 544. The Go client had no refusal in that second. |

The second was very probably [the recorder's own fault](#a-recorder-that-stalled-itself). Its flood ended 4.5 s before the first failure, and may or may not have had a part in that.
Mending the recorder is no ground for another run of the same servers, so the run stands as failed. In the second spell of loss, the recorders with the usual wait had 10 and 0 late replies, and one more before it.

### A recorder that stalled itself

On two cores, the recorder sent 1,500 queries/s for 32 s to five mock servers, which replied over TLS after 100 ms. Three times, two of them went silent for 4.8 s.
The two recorders ran side by side three times, and every run is listed.

| connections to a server | dials | longest stall, ms | late, of about 28,500 replies of the three healthy mocks | replies of the other two |
| --- | --- | --- | --- | --- |
| no limit | 10,528, 9,401, 9,248 | 1,017, 515, 600 | 2,489, 2,071, 1,247 | 13,375, 14,047, 14,280 |
| at most 8 | 67, 78, 71 | under 10, 17, 27 | 0, 0, 0 | 13,848, 13,905, 13,745 |

So it failed servers that were never late. It now keeps to 8, for HTTP/2 over TLS only. A query's time still runs from before any wait for a connection, and the checker is unchanged.
A returning server no longer meets that flood of handshakes, which no promise covers. The runs with pauses use no TLS, so they still fill a paused server's sockets.
A separate review of the change agreed that it is as strict on what is promised.

### Tried as a user

These ran at `dea6c7a` and again at `12acabb`, over TLS. Only the upgrade's replies were checked against the truth.

| tried | result |
| --- | --- |
| Two editors apply one export: a cell, a row added or retired, a mark, a new label, the stamp removed, both at once, and after a blackout | No edit was undone. |
| A restore after a revocation, and after every disk was emptied | Only the tokens named in `--trust-tokens` came back. A cluster that had revoked one refused it. |
| A lone server's log overwritten, cut short, emptied or altered | It stayed unready until a restore. With the log deleted it took `--inventory` for a new cluster's, so the docs now say to leave that flag out in a recovery. |
| Servers upgraded in turn from `2da445c` at 1,000 queries/s, with its field process and Go client | The audit passed, and the old client's half was valid. The inventory, a mark, a token and a revocation were kept, and the old release read the data again. |

## The check at `5530891`

By then field processes [gathered their frames for a slow leader](../servers/a-slow-leader.md), and the recorder was mended. Each run was made once, and every run is listed.
No reply was wrong, too wide, stale or backwards, or dropped a sensor.

**On 20 machines it failed again**, for two other causes, both with thin margins before. Losing the leader caused refusals for 204 to 520 ms, and answers stopped for at most 353.

| failure | here | before |
| --- | --- | --- |
| The field parted from the leader both ways | 62 refusals at the Go client. Its worst class had 36 bad replies where 28 are allowed, and the raw caller's two had 31 and 26, for 22 and 25. | 37 at `dbc556b` and 21 at `12acabb`. The worst class was 99.08% good at `42a9317`. |
| A server that is being elected | 4 raw replies were 2 to 12 ms late. Seven more, at three elections, had under 4 ms to spare. | One had 3.2 ms to spare at `dbc556b`. |

Neither failure of `12acabb` came back. The machines and the recorder were different too, so that cannot be credited to the gathering alone. Nor do we know whether gathering slowed the move to a relay.
The plan slipped again, so the recorder resent soon from 3.1 s before the loss. In the second spell of loss, no reply was late.

**On one machine** all seven runs passed, with no offence. They ran up to three at a time, on 8 cores each.

| workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- |
| `tail` 21 | 3 | 360,338 | 246 of 265,949 | |
| `failover` 21 | 3 | 331,609 | 2 of 152,700 | 213 ms; 4,585 ms |
| `failover` 22 | 5 | 336,944 | 1 of 176,017 | 212 ms; 4,716 ms |
| `failover` 23, with a second server killed at each fault | 5 | 323,291 | 2 of 140,453 | 237 ms; 4,536 ms |
| `day` 21, with `operations.sh` | 3 | 356,959 | 3 of 229,987 | 14 ms |
| `failover` 23, with `-stream -http1` | 3 | 331,727 | 2 of 152,174 | 201 ms; 4,430 ms |
| `failover` 21, with `-marks 30` | 3 | 331,190 | 1 of 152,540 | 200 ms; 4,732 ms |

In the rolling restart, all 12,710 judged replies of the other servers were good. `audit contract` passed its 176 tests over TLS, and 177 under `bracket up`. The trials as a user were not repeated.

## Upgrading to the fifth release

Three servers of the fourth release ran `day` 21 at full size, over TLS on 8 cores, with two field processes. The recorder sent half of the queries, and the old Go client the rest.
The servers were upgraded in turn, and then each field process. The leader was killed before each of those two. Every run is listed.

| upgraded to | wrong, late, stale or backwards | the Go client's refusals in the servers' roll | its worst class | the audit |
| --- | --- | --- | --- | --- |
| `ca507f8` | 0 | 1 | 91.8% good | **Failed**: 16 classes, and 61 `dropped` |
| the fourth release again, as a control | 0 | 0 | 96.6% | **Failed**: 10 classes, and 8 `dropped` |
| `febeb30` | 0 | 1 | 94.2% | **Failed**: 12 classes |

In both upgrades the inventory, a mark, a token and a revocation were kept, and the old release read the data again. Old servers refused a new field process by name.

**The Go client's failing classes all held the restart of a field process**, which had half of the sensors. It was silent for 0.7 to 0.9 s, and refusals
lasted up to 1.5 s. About half were `overloaded`, at the physical limits, where the other sensors proved more. No other audited run restarts so much of the field.
To see whether it was new, the Go client sent 3,000 queries/s through three such restarts, on each version in turn. These replies were counted, and not judged.

| version | refusals at each restart, in two runs |
| --- | --- |
| the fourth release | 2,226, 2,811, 3,174; 2,287, 2,194, 1,846 |
| `ca507f8` | 2,009, 2,314, 2,668; 2,156, 2,197, 2,336 |

So the fault is older. It is not mended.

The `dropped` came from our list of faults. We ended each restart when `bracket status` showed every station in step, which is a poor clock. All 61 replies came 150 ms or more after the new process's first report,
so their sensors were no longer silent. We did not read the control's 8. At `febeb30` the listed restarts were instead too short, under 0.1 s, so that run hardly tests promise 5.

## The check at `febeb30`

By then field processes moved to a relay without snapshots, and servers [gave up sooner after an election](../servers/late-after-an-election.md). Each run was made once, and every run is listed.
No reply was wrong, too wide, stale or backwards, or dropped a sensor. `audit/` had not changed since `5530891`.

**On one machine** all seven runs passed, with no offence. Each had 8 cores. `tail` ran alone this time, since it is sensitive to other load, and the rest three at a time.

| workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- |
| `tail` 21 | 3 | 360,338 | 100 of 265,950 | |
| `failover` 21 | 3 | 333,279 | 5 of 152,698 | 199 ms; 4,329 ms |
| `failover` 22 | 5 | 338,639 | 2 of 176,020 | 214 ms; 4,416 ms |
| `failover` 23, with a second server killed at each fault | 5 | 325,060 | 7 of 140,611 | 205 ms; 4,350 ms |
| `day` 21, with `operations.sh` | 3 | 357,354 | 7 of 229,933 | 16 ms |
| `failover` 23, with `-stream -http1` | 3 | 332,721 | 2 of 152,172 | 193 ms; 4,398 ms |
| `failover` 21, with `-marks 30` | 3 | 332,611 | 1 of 152,560 | 215 ms; 4,456 ms |

In the rolling restart, all 12,856 judged replies of the other servers were good. `audit contract` passed its 176 tests over TLS, and 177 under `bracket up`.

The 20 machines' scripts were first tried at `267b6c3`, in network namespaces on 16 cores, with no loss, disk cap or clock step. Half of the field processes were of the fourth release. Both checkers passed.

**On 20 machines the Go client's half was valid, and the audit failed for one late reply.** The docs at `df31a54` have each fault.
The workload, faults and limits were those of `5530891`. To save machine time we left out the second spell of loss, which was never part of the verdict.

| what | `5530891` | `febeb30` |
| --- | --- | --- |
| median ping from the servers and senders to the reference machine | 1.5 ms | 1.9 ms |
| refusals when the field was parted from the leader, both ways and one way | 62 and 11 | 3 and 3 |
| the Go client's worst class | 98.72% good | 99.71% |
| the raw caller's least to spare at an election | -12.4 ms | 0.6 ms |
| the same in the first second | 14.7 ms | **-6.7 ms** |
| refusals after losing the leader | 204 to 520 ms | 397 to 682 ms |
| the longest time with no answer then | 353 ms | 482 ms |
| p99 of acknowledgements | 88 ms | 223 ms |

Neither earlier failure came back, though elections left almost no room, and now refuse for longer. Nearly all the slow acknowledgements came in the cold start and at three losses of the leader.

The late reply was an `overloaded` refusal, after 206.6 ms of 200. Its query was the first to that follower, so it waited for a connection and a handshake. The server counts that time only from
when it accepts the connection. Eight more queries of the first 10 ms had 2.5 to 7.1 ms to spare, where the three earlier runs' first second left at least 14.7.
Neither the recorder nor the pings showed a stall then. Slower handshakes on slower machines are our guess, and we have not tested it. The checker is right by its own rule, so the run stands as failed.

## The last check, at `499371a`

The only change to the code since `febeb30` [counts TCP's handshake](../planning/the-cold-start.md#the-handshake-before-the-handshake) against a connection's first queries.
**It has not run on separate machines, so the audit on 20 stands as failed.** Everything here ran on one machine of 32 cores. Each audited run was made once, and every run is listed.

**All seven runs passed**, with no offence. They were arranged as at `febeb30`.

| workload, seed | servers | replies | not good, of those judged | longest time with no answer at a fault; at the blackout |
| --- | --- | --- | --- | --- |
| `tail` 21 | 3 | 360,338 | 32 of 265,949 | |
| `failover` 21 | 3 | 332,882 | 2 of 152,542 | 195 ms; 4,361 ms |
| `failover` 22 | 5 | 338,347 | 3 of 176,084 | 200 ms; 4,444 ms |
| `failover` 23, with a second server killed at each fault | 5 | 324,705 | 3 of 140,582 | 218 ms; 4,316 ms |
| `day` 21, with `operations.sh` | 3 | 357,167 | 2 of 229,692 | 17 ms |
| `failover` 23, with `-stream -http1` | 3 | 332,357 | 4 of 152,187 | 197 ms; 4,330 ms |
| `failover` 21, with `-marks 30` | 3 | 332,458 | 3 of 152,568 | 218 ms; 4,496 ms |

In the rolling restart, all 12,909 judged replies of the other servers were good. `audit contract` passed its 176 tests over TLS, and 177 under `bracket up`. The upgrade was not repeated.

### The 20 machines' plan, on one machine

The plan was played in 20 network namespaces, with no added delay, packet loss, disk cap or clock step. SIGKILL stood in for a loss of power.
Both checkers passed. In 810,108 queries no reply was wrong, late, stale or backwards, or dropped a sensor.

| what | result |
| --- | --- |
| the Go client's worst class | 99.85% good |
| the raw caller's replies that were not good | 6 of 231,018 judged |
| the least to spare | 22.3 ms at the Go client, and 22.2 at the raw caller |
| refusals after losing the leader, 12 times | 222 to 385 ms; answers stopped for at most 235 |
| refusals when the field was parted from the leader | 0 and 0 |

**This does not show that the late reply is cured.** `267b6c3` lacks the change, and passed the same way with 20.7 ms to spare.

At first `audit check` stopped with "unexpected EOF", as we had collected only one of the recording's two pieces. We then gave it both. The run was not repeated.

### Reading the change

It cannot make an answer wrong. The earlier arrival only shortens the time allowed, and adds to the reply times and late replies in the server's metrics.
The engine takes a query's instant and `sampled_after` from its own clock.

It can cause needless refusals. The server cannot tell a round trip from a caller's pause, and now charges the wait for the first request 2.5 times.
So a wait of a tenth of the deadline costs the whole quarter. To measure that, a caller opened a TLS connection for each query, with a deadline of 200 ms.
Three servers ran `day` 21 at full load meanwhile. Versions ran in turn. Cells are refusals of 600 queries, all `too_slow`. These replies were counted, and not judged. None was late.

| the caller sends | `febeb30` | `499371a` |
| --- | --- | --- |
| as soon as it has connected | 0, 0, 0 | 0, 0, 0 |
| 20 ms later | 0, 0, 0 | 3, 1, 2 |

From the code alone: a caller that gives its round trip as `spent_ms` is charged that too. Without TLS the first request follows the accept at once, so TCP's handshake still goes uncounted.

The edited test is as strict as before. It keeps its six cases and exact times. Two now wait 10 ms for the first request, since at 20 both would reach the quarter and look alike.
Six planted mistakes each failed both the old test and the new, and three more in the new term failed the new one.

## A wrong guess

A fault of the `"leader"` names no server, so the checker takes the one that served worst. At first it counted
refusals as bad service. In a 400 ms pause, a follower refused more than the paused leader delayed, and 27 replies were
called late. The log of `bracket up` showed which server had been paused. Refusals now count only for `isolate`.
