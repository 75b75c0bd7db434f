# Late replies in a cold start with many field processes

**Found by** the project's own runs on 1,000 machines, which had 131 to 477 late replies in their first seconds. **Not fixed** for plain callers.

It was [traced later](../callers/a-crowded-core.md).

We tried it on one shared machine: three servers, 50,000 sensors and 1,000 field processes, with 1,500 queries a second from the first instant and a blackout of 2 s after 15. That fills four cores. Each run has 45,277 queries.

| caller | sender on the servers' cores | sender on a core of its own |
| --- | --- | --- |
| Go client | 1 late, by 3 ms | none late |
| plain HTTP | 136 to 517 late in nine runs | 109 late: 17 at the start, and 92 after the blackout |

No reply was wrong. Through the client, answers came back 3 to 14 s after a start. The plain caller asks the next server after each fifth of its deadline, which triples the load just when replies are slow, and it got almost no answers.

**Why it stays.** A starved server already gives up as early as a fifth of the deadline, or 60 ms, before its usual time. We take these replies to be late because the whole process had no core for longer than that, but did not trace them.
The client covers such a stall with its own timer, and a plain caller has nothing to. A wider margin would need to know of the stall before it comes, or else refuse what is owed.

**A second attempt.** `known/late-in-a-cold-start.case` puts three servers and 1,000 field processes on one core, with 100 plain callers on others. Of about 6,800 replies, 0, 12 and 107 were late.
We let a starved server give up as early as half the deadline before its usual time. In alternate runs 16, 72 and 91 were then late, so that was not kept.

**A wrong guess.** The first runs seemed to show that the new turnstile for POSTs had doubled the late replies. Alternating builds gave 252 and 166 without it, and 245 and 151 with it.
