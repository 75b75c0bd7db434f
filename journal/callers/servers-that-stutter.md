# The client avoids a server that stutters

## The problem

In [two rehearsals on 20 virtual machines](../checking/a-thousand-machines.md), a server's host took about half of its time for 15 to 40 s. That server refused up to 70 queries a second as `overloaded`, while the others were idle.
One query got no reply at all. Its home and the second server that it asked were the two of five that were being robbed.

The client already moved on from a server that was silent for 10 ms. But a host takes one core at a time, so health checks go on passing while the engine's thread waits.

## What we built

The client checks each server ten times a second anyway. It now smooths how much longer than usual those checks take, and calls a server unsteady if that is over 1.5 ms plus three times the median server's.
Such a server ranks last as a question's home, and as the second to be asked, for 5 s.

- The comparison with the median keeps the caller's own stalls, and a crowd that slows every server, from counting.
- One check counts as at most 8 ms, so a single pause moves nothing.
- At least half of the ready servers stay in use.

## What it gains

We ran five servers on one busy machine, with the built-in grid for 70 s. From about 25 s on, two of them each shared two cores with four busy loops, at a lower priority. Both builds ran at once, and swapped cores for the second seed.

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
