# The client avoids a server that stutters

## The problem

In [two rehearsals on 20 virtual machines](../checking/a-thousand-machines.md), a server's host took about half of its time for 15 to 40 s. That server refused up to 70 queries a second as `overloaded`, while the others were idle.
One query got no reply at all. Its home and the second server that it asked were the two of five that were being robbed.

The client already moved on from a server that was silent for 10 ms. But a host takes one core at a time, so health checks go on passing while the engine's thread waits.

## What we built

The client checks each server ten times a second anyway. It now smooths how much longer than usual those checks take, and keeps the worst such lag of the last 5 s.
A server stutters if that is over 1.5 ms plus twice the steadiest server's. It is then the last to be asked second, and the worst ones are also no question's home.

- The comparison with another server keeps the caller's own stalls, and a crowd that slows every server, from counting.
- One check counts as at most 16 ms, and for a twelfth, so a single pause moves nothing.
- At least half of the ready servers stay in use.
- If neither of two servers has sent anything 10 ms after the second was asked, a third is asked.

## What it gains

These figures are of the first form, which the last section describes. We ran five servers on one busy machine, with the built-in grid for 70 s. From about 25 s on, two of them each shared two cores with four busy loops, at a lower priority. Both builds ran at once, and swapped cores for the second seed.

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
