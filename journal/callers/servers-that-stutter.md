# The client avoids a server that stutters

## The problem

In [two rehearsals on 20 virtual machines](../checking/a-thousand-machines.md), a server's host took about half of its time for 15 to 40 s. That server refused up to 70 queries a second as `overloaded`, while the others were idle.
One query got no reply at all. Its home and the second server that it asked were the two of five that were being robbed.

The client already moved on from a server that was silent for 10 ms. But a host takes one core at a time, so health checks go on passing while the engine's thread waits.

## What we built

The client checks each server ten times a second anyway. It now smooths how much longer than usual those checks take, and keeps the worst such lag, which fades.
A server stutters if that is over 1.5 ms plus twice the steadiest server's. It is then the last to be asked second, and the worst ones are also no question's home.

- The comparison with another server keeps the caller's own stalls, and a crowd that slows every server, from counting.
- One check counts for a twelfth, and as at most 16 ms plus eight times the lag so far. So a single pause moves nothing.
- At least half of the ready servers stay homes. A query still leaves a home that stutters if a steady server is ready, so one steady server can get them all. [Callers now spread by load too](spreading-by-load.md).
- If neither of two servers has sent anything 10 ms after the second was asked, a third is asked.

## What it gains

These figures are of the first form, which [a later section](#the-median-was-the-wrong-yardstick) describes. We ran five servers on one busy machine, with the built-in grid for 70 s. From about 25 s on, two of them each shared two cores with four busy loops, at a lower priority. Both builds ran at once, and swapped cores for the second seed.

| seed | before: late; bad refusals; p99 | after |
| --- | --- | --- |
| 9010 | 4; 495; 181 ms, not valid | 0; 1; 115 ms, valid |
| 9011 | 0; 329; 210 ms, not valid | 0; 5; 115 ms, valid |

[A health check now also waits for the engine](../servers/servers-that-stall.md), which was built at the same time for the same fault. Each helps:

| seed | with that alone: late; bad refusals; p99 | with both |
| --- | --- | --- |
| 9012 | 0; 169; 159 ms | 0; 1; 115 ms |
| 9013 | 0; 163; 166 ms | 0; 3; 114 ms |

In the first two runs, field cost fell by 1 to 5%. The Python client and plain callers do not have this, though `bracket proxy` gives it to them.

**Wrong guess.** We first played stolen time by stopping two servers' whole processes for half the time, in spells of up to 200 ms. Both builds were valid then, with at most one bad refusal. A whole process that stops is the easy case.

## The median was the wrong yardstick

The first form (29650b71) compared a server with three times the median server, and gave its two places to whichever stuttered first.
On 500 machines, three of the five servers were robbed at once. The median was then one of them. A query whose home stalled was sent on to the worst server of all, and got no reply.

We showed that on one machine, with three servers at three lower priorities among eight busy loops (seed 9013, 55 s).
The first form had 814 bad refusals and a p99 of 192 ms, and was not valid. Ranking against the steadiest server had 3 and 118 ms, and was valid. That is one run of each, without the third try, whose gain alone is shown only by its test.

## A capped lag hid the worst server

On 500 machines, a leader that lost two thirds of its time still got queries just after a blackout. We played that with `bracket hosts` on one machine, with five servers and TLS.
A thief stopped a quarter of a server's threads at a time, for 20 to 110 ms, as a host takes one core. The client logged every health check and each refused query's tries.

With the other servers quiet, the run was valid, with one bad refusal. With avoidance forced it had none, so the stations do leave such a server.
The fault needed the others to be a little uneven, as in the rush after a blackout. A check counted as at most 16 ms, so the robbed server's lag stayed near 9 ms, and the others' 4 ms put the line above that.
The worst lag was also reset every 5 s. A reset in a lull sent the queries back, and cost a burst of refusals.

We replayed three runs' logged checks through other rules. The cells are shares of the time in which a server was avoided.

| rule | the robbed server | any other that was not much robbed, at most |
| --- | --- | --- |
| capped at 16 ms | 10, 64, 92% | 4% |
| the cap grows with the lag | 98, 100, 100% | 6% |
| and a verdict is held for 3 s | 100% | 14% |
| or the worst lag fades over 8 s | 91, 100, 100% | 0% |
| **it fades, and a verdict ends only at a lower line** | 100% | 0% |

Then both builds ran side by side on half of `day`, with five cores each. After a blackout one server lost 65% of its time, and the others 12%.

| seed | before: bad refusals; worst class | after |
| --- | --- | --- |
| 9561 | 161; 98.09% | 50; 99.16% |
| 9562 | 27; 99.25% | 7; 99.88% |
| 9563 | 4; 99.90% | 0; 100% |

The first pair also had 20 and 30 late replies, in the cold start and the rush. Our own host took 12% of the time then. With three of five servers robbed of 40 to 55%, the one run that we made was valid.

**What it costs.** Two calm pairs had the same field cost within 0.5%, and a p99 of 109 and 107 ms against 116 and 110. In a third, the old build's cores were disturbed.
`trip` may be a little worse. At a fifth of its size on five cores, ten pairs had 295 bad refusals before and 430 after, and single runs had from 1 to 167. Three were valid before and none after, and one after had 5 late replies in its cold start. Field cost was the same.
We did not trace that. In six pairs that we read, about one in nine of the refused queries had left while any server was marked, against one in twenty before.

## A caller that was frozen had not read its reply

Six queries on 500 machines ended with `no_server` just after their sender's machine had been frozen. When a process runs again, Go fires its timers before it reads its sockets. The replies were there.

A query now notes how late its timer fired. If it would end with nothing, and a ready server has it, it first waits for half of that lateness, from 2 to 20 ms. That can pass its deadline, where it would have had no bounds at all.
A caller that is never late waits for nothing, and no server does more work.

We froze the sender and its witness for 45% of the time, 20 to 110 ms at once, on 0.3 of `day`. Each cell has the late replies, and then the bad refusals, of runs that were made side by side.

| the other design | that design | waiting for the reply |
| --- | --- | --- |
| as it was | 32, 18; 11, 8; 4, 3 | 0, 2; 0, 1; 0, 0 |
| the interim refusal always leaves at 85 ms | 2, 6; 0, 8 | 0, 0; 0, 0 |

The freezes themselves still made 6 to 57 replies late, which count as `late_at_sender`. The early interim costs 5% more CPU at a million sensors, and turns an answer that has come into a refusal.

**Tried and dropped.** A query that held a refusal first waited 2 ms too. But a caller that is short of CPU cannot be told from a frozen one, and that wait could make it late. We dropped it on that argument, unmeasured.

Both decisions are in `internal/model/stutter`, and the simulated callers use them. The second and third tries at the last moment are still tested only in the client.
