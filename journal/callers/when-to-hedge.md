# When to hedge

**Problem.** A paused server neither replies nor fails, so a client must send its query elsewhere in time. The usual rule is to
hedge after a fixed delay. But healthy replies here wait for sensors. At 3,000 feeder sums a second with a 200 ms deadline,
27% of healthy replies took over 30 ms, and the p99 was 83 ms.

| option | result |
| --- | --- |
| Hedge after 30 ms | Not built. By the figure above it adds 27% to the load. |
| Hedge after the p99 | Not built. It leaves the second server about 100 ms, which is little more than a healthy reply may need. |
| After 10 ms with no reply of any kind from a server, check `/readyz`, and hedge if that is silent too | Chosen. A busy client sends no checks, since replies keep coming. |

**Measured.** `bracket up --scale 0.2` with the `adaptive` policy, 30,000 queries in each 10 s run, each fault lasting 3 s.
Three runs, made as the code changed, on a 32-core machine that other work kept busy.

| fault | refusals in each run |
| --- | --- |
| none | 0, 0, 0; the servers saw exactly 30,000 queries each time, so nothing was hedged |
| a follower paused | 0, 0, 0 |
| a follower killed | 0, 0, 0 |
| the leader killed | 0, 0, 100 |
| the leader paused | 433, 179, 234 |

A hedge cannot hide a paused leader, because every server waits for it until the election. The cause of the 100 was not found:
99 were `overloaded` refusals from servers.

**Wrong guesses.**

- That HTTP/1.1 with reused connections would reach 30,000 queries/s. It collapsed; see [sending-30000-queries-a-second.md](sending-30000-queries-a-second.md).
- That what remained under HTTP/2 was the lock around its writes. Joining writes into fewer system calls changed nothing, nor did 4 or 16
  connections to each server. `fasthttp` answered 77% and 91% where `net/http` answered 81% and 92%, and held 12,000 files.
  A profile showed about a quarter of the time in garbage collection. With `GOGC=400` and 8 threads, all 240,000 queries of an 8 s run
  against a mock were answered on time (p99 131 ms where the mock's own is 119, 3.6 cores, 16 files). These are single runs on that busy machine.
- That 5 ms before the deadline was early enough to refuse locally. Timers there fired 7 ms late at p99, so it is now 7.5% of the deadline, up to 20 ms.
