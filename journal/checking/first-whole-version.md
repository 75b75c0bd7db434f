# The first whole version

Commit `b6f4e94`, tagged `first-whole-version`. Field frames pass through the Raft log, and the default policy is
`adaptive`. Later versions are compared with it.

## Figures

`bracket bench --workload DIR --policy NAME`: 100,000 sensors, 3,000 queries/s, 120 s, seed 1. Three servers, the field
and the sender shared one virtual machine with 8 AMD EPYC cores. One run each.

| workload | policy | wrong | late | answered | field cost/s | p50, p99 ms | leader, follower cores | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| day | `stream` | 0 | 0 | 100% | 306,470 | 12, 88 | 1.52, 0.80 | valid |
| recordings | `stream` | 0 | 0 | 100% | 306,527 | 24, 95 | 1.84, 0.78 | valid |
| day | `adaptive` | 0 | 0 | 99.99% | 10,789 | 53, 111 | 1.56, 0.79 | valid |
| recordings | `adaptive` | 0 | 0 | 99.94% | 34,094 | 63, 140 | 1.77, 0.70 | not valid: one class was 98.99% good |
| storm | `adaptive` | 0 | 0 | 99.99% | 3,606 | 40, 95 | 0.96, 0.63 | valid, 0 double probes |

On `failover` no reply was wrong. Killing the leader cost 444 refusals, the longest run of them 375 ms, and answers
resumed after every fault. That run was not valid, because some of the client's own refusals were late.

## What stood in the way

1. **The engine could starve itself.** `stream` on the recordings collapsed for good, and `poll` on storm for 38 s.
   A count over 48,000 sensors whose parts all await frames was tallied again by every round of every lane. That
   delayed the frames, so more parts waited. Work is now counted at nominal prices and charged to allowances
   (`engine/pace.go`), and the lanes of one count share its settled parts (`engine/settled.go`). Neither run collapsed again.
2. **Double probes**: 37 on day, 120 on the recordings and 4,562 under `poll` on storm, in 50 s. When the clocks' doubt
   left two samples possible, a probe asked for the earlier even if that had been probed already. Asking for the later
   one in that case gave 0, 0 and 8.
3. **Late replies**, 5 to 15 in a run. We first suspected the garbage collector, but the trace showed no pause over 9 ms.
   The server's fallback refusal was losing a race with the client's own. A margin of 15 ms in the client left the
   server only 10 ms. The client now waits until 5 ms before the deadline while a ready server has the query.
