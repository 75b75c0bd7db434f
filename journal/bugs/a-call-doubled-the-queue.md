# A call doubled the queue

**The problem.** A site of 2,000 real devices, whose one queue takes 8 s to carry a report of each, answered almost nothing for 35 s after a division.

**How we knew.** We counted the reports that entered the queue. In the first second about 2,050 probes brought 3,829 replies, and 1,680 of those had been sent before.

**Cause.** A server calls a process over when its answer is late, since its link may be cut. It allows for a queue, but only for one that it has sensed, and a new partition has sensed none.
The process moved at once, and sent its replies into the same queue again. That made the queue 14 s long, and renewals then kept it going.

**Fix.** A called process with 20 or more replies on their way first pings the caller. It moves if that is answered quickly, by the rule that its own search already had.
A ping waits in a shared queue too, so it tells a queue from a cut, which no server can. Of the 1,680 repeats, 5 are left.

The price is one more round trip before such a process leaves a cut link or a frozen server. If its replies had only just left, it waits for its own search. A link that closes is still left at once. We did not measure that price on real processes.

These are the shares answered in each 5 s after the event, in percent, on seed 1:

| event | before | now |
| --- | --- | --- |
| a division, real devices | 8, 0, 0, 0, 0, 0, 19, 100 | 8, 0, 100 |
| a restart of the field, real devices | 1, 6, 33, 64, 100 | 1, 66, 100 |
| the same, simulated sensors | 1, 0, 15, 89, 100 | 1, 29, 81, 100 |
| a restart of a divided site's field, real devices | 2, 0, 0, 0, 64, 100 | 2, 31, 91, 100 |
| the same, simulated sensors | 1, 0, 0, 0, 0, 98 | 1, 0, 30, 79, 100 |

On the unseen seeds 2 to 6, a division answered 90% or more from 10 s on.

**Tests.** `TestOverloadDoesNotOutlastADivisionOfRealDevices`, which had been a known bug, and `TestCalledHostWithManyRepliesOnTheirWayMovesOnlyToAQuickerLink`.

## Wrong guesses

- **That a restart recovered in 10 s, so the division was at fault.** The restart's test strikes within 5 s of an earlier queue, so its probes are still paced. Ten seconds later, as in the table, a restart took 20 s.
- **Keeping real devices' promises through a move.** We did not try it. Another process may have read the same devices for the new partition, and nothing orders the samples of two.
- **Pacing real devices' probes** as well gave 10, 0, 0, 0, 25, 94. Starting all plans slowly on top of that gave 10, 13, 86, but would delay plans on every wide link.

## What is left

Little is answered while the devices are read afresh. The restart of a divided site's simulated field still misses the rule of 5 s more than that, by 5 to 10 s. We did not trace why.
