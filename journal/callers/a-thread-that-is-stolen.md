# A caller that loses one thread

## The problem

[On 500 machines](../checking/the-last-runs-on-real-machines.md), two answers reached the caller 37 and 59 ms late, while the witness on its machine saw no freeze. We had inferred that a host took the one core on which their timers waited. One late reply makes a run invalid.

## What a lost thread does

A sender with four cores asked a mock 3,000 queries of 200 ms a second. A thief stopped one of its threads at a time with `ptrace`, for 170 ms, and noted what that thread was doing.

| the thread was | before: thefts that made any query late; how many | with a lookout |
| --- | --- | --- |
| waiting in `epoll` | 14 of 14; 85 to 121 | **0 of 29** |
| running, reading or writing | 11 of 16; 1 to 8 | 13 of 14; 1 to 15, and once 73 |
| parked | 4 of 139; 3 to 48 | 8 of 179; 3 to 54, and once 211 |
| asleep on a timer of its own | 0 of 30 | 0 of 72 |

The machine was busy, and twice as busy for the second column, which may explain its two large counts.

**The guess was wrong.** Go's idle threads run each other's timers, so no core owns them. But only one thread sleeps in `epoll`, for all the timers and sockets, and while it is away nothing wakes the others. That makes a hundred queries late, and not two.
One or two is what a thread gives that is stopped while it runs a query. No library can cure that, since the caller's own goroutine must run for the call to return. So **the failure on 500 machines can happen again.** Only a witness on each of the sender's cores could tell it from the client's own fault.

## The lookout

The larger failure can be cured. While a client has queries, one thread sleeps in the kernel for 4 ms at a time. If a Go timer of 2 ms has not fired by then, it gives the streams in use a read deadline that has passed. They read their sockets without the poller, and the threads that wake for that run the timers.

| option | result |
| --- | --- |
| A thread that only wakes the scheduler | 15 of 16 thefts still cost about 110 queries. Go does not poll while another thread is doing so, so the replies lay unread. |
| **It also has the streams read** | As above. |
| A blocking thread for each socket | Not built. Every reply would pass between threads, and a proxy has thousands of streams. |

**What it costs.** The sender took 0.49 of a core against 0.41, in three pairs. That is for being awake, so it should not grow with the queries. Go lends a sleeping thread a core for a while, so a program with under four has no lookout.
In three pairs of small benches on an overloaded machine, late replies were 2,306, 1,698 and 0 with it, and 5,272, 1,881 and 0 without. It has not been measured against a real host's thefts. Separate requests, which carry `explain` and long lists, are not roused.
