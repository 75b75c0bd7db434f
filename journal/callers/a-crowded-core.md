# Keeping deadlines on a crowded core

## The problem

`late-in-a-cold-start` puts three servers and 1,000 field processes on one core. It held in 13 runs of 24, and in 10 of 16 with [the loops](loops-for-plain-queries.md).

A throwaway build noted when each slow query was read, settled and written. Its refusal was due at 135 ms. The desk's timer fired up to 45 ms after that, and the loop then waited **up to 180 ms** for its turn.
With one core, Go runs one thread. Whenever the kernel takes the core away for 10 ms, Go takes the running goroutine for a hog, and puts it in the global queue. So it does with a goroutine whose socket it finds ready.
That queue gets one turn in 61 while 1,000 links fill the local one. No margin covers such a wait.

## The options

Each row has four to six runs of the case, or as stated.

| option | slowest reply, ms | verdict |
| --- | --- | --- |
| One thread | 181 to 251 | |
| Two or three threads | 182 to 231 | Waits of over 30 ms fell from about 250 in a run to 12 or fewer. But timers then looked well, so the margin stayed narrow, and one stall in the kernel was enough. |
| Those, with time slices of 0.1 or 0.5 ms from `sched_setattr` | 172 to 206, in ten runs | Rejected. A flooded server's own threads then thrash, and it wrote 30% fewer replies. |
| Three threads, and always the widest margin | 141 to 193 | |
| Two threads, and always the widest margin | 146 to 155 | It answered the most, too. A server with spare cores must not pay for it. |
| **Two threads, and a margin that follows the kernel's count of waiting** | 143 to 198, in 16 runs | Chosen. |

Linux tells how long each thread has been ready to run with no core. If that comes to one waiting thread for each core, a server expects a stall of 50 ms, and less in proportion.
An idle virtual machine also counts its slow wake-ups there, but they come to far less. A core that the host takes away is still seen only by the timer.

Last, a loop that wakes to find the desk's timer overdue does its work, which saves a second wait for the core. Replies over 165 ms were 1 and 2 with that, and 9 without. Those are single runs.

## Result

Before that last step, the case held in 15 runs of 16 on a quiet machine, eight at a time. The one that failed had a reply of 202 ms.
With it, the case and a traced copy held in 15 runs of 16 on a busy machine, and the worst reply took 207 ms. **So ten in ten is likely, and not certain.**
What is left is two waits in the kernel's own queue, of up to 50 ms each. Having the timer's goroutine write the replies itself gave 166 to 193 ms in eight runs, which was no better, so it was not kept.

Four more runs, at a load of over 100 on 32 cores, failed by seconds or ended with reset connections. They were not traced.

**The cost.** A flooded server with one core writes up to a fifth fewer replies with its second thread, and as many answers. No other size of server gets one.
