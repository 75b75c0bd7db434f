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

## What it found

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

## A wrong guess

A fault of the `"leader"` names no server, so the checker takes the one that served worst. At first it counted
refusals as bad service. In a 400 ms pause, a follower refused more than the paused leader delayed, and 27 replies were
called late. The log of `bracket up` showed which server had been paused. Refusals now count only for `isolate`.
