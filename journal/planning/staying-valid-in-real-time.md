# Staying valid in real time

## The problem

In virtual time every workload was valid. On real processes `tail`, `failover` and `adhoc` were not. No reply was wrong. They
failed on late replies, and on refusals at the physical limits, which a server makes when its engine has not replied 25 ms
before the deadline. Figures are from single runs at full size on a shared 32-core machine, so small differences mean nothing.

## `tail`

Refusals were made at the engine's last millisecond, 10 ms ahead of the server's own. Any hiccup lost that race, and the
worst class was 97.5% good. We now stop waiting for doubtful sensors a little earlier, do not wait at all for known slow
ones in a large question, and open fewer rounds while many parts are awaited. That gave 99.1%.

## `adhoc`

At 30 s, 500 new thresholds appear and 38,000 sensors need a probe at once. One class may have 56 bad replies.

| step | bad replies |
| --- | --- |
| at first | 433 |
| pacing each large plan's probes | 513 |
| a glance at the evidence for queries that are held back, in place of the limits | 564 |
| replying one step early while steps are long | 136 |
| pacing the probes of all plans together | 199 |
| a separate share of time for large questions that do not recur, and slower pacing | 127 |
| pricing a glance at its nominal cost | 29 |

We first assumed one long stall. Logging the steps showed none over 40 ms, but they came 10 to 30 ms apart, so a reply due
"now" usually missed the 10 ms that it had. The glance only helped once that was fixed.

Pacing had a price that we noticed late. First promises were now chosen after several thresholds had been seen, which looked
like a burst of new ones, and temperature on `day` rose from 533 to 656 a second. Discounting a set's first thresholds undid that.

## `failover`

The late replies were the client's own. When the servers came back from a blackout, thousands of waiting queries were sent at
once, and the client's timers fired up to 100 ms late.

| step | late replies |
| --- | --- |
| at first | 128 |
| spreading the waiting queries, and a wider margin once a server has failed a query | 28, then 186 on a busy machine, then 3 |
| a margin of two fifths until 2 s after all servers were down | 1 |
| not sending the waiting queries to servers that are up but not ready | 0 in four blackouts |

Station cost also stayed at two to four times its usual level for 30 s after each fault. Second tries carry what is left of
their deadline, and one short deadline made stations vouch without waiting. Our first fix made it worse, 9,440 to 11,662 a
second, because the shortest stray deadline was kept alive by every ordinary one. Remembering each class of deadline by
itself, briefly unless it has recurred for 8 s, gave about 5,000.

## What did not help

Giving the engine a thread of its own left the leader at 1.9 cores. Repricing sums less often saved a little CPU, and cost 20%
more on the recordings' loads.
