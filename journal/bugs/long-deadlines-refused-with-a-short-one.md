# Long deadlines that were refused with a short one

**Who found it.** The study of the brief's test under robbed servers, in virtual time.

**How it showed.** In the first second after 5% of the sensors turned slow, a few mins with deadlines of 2 to 5 s were refused as `too_slow` within half a second.
Their sensors were heard 100 ms later. A class of such queries has about 300, so four of them failed the run on seed 23, even with free work.

**The cause.** The onset makes a crowd, and in a crowd a query joins the busy lane of the same question with a longer deadline. So one round held queries of 500 ms and of 5 s.
A round stops waiting for doubtful sensors in the last moment of its *first* reply, and then refused *every* query that it had. It also measured that last moment by the lane's longest deadline, so the short query lost 75 ms.

The same mistake had a second form. Plans are made for the time that the first reply has. A plan that could do no more in that time was not made again for the queries that were left.

**Wrong guesses.** We first suspected the status of the slowed sensor, and then a server that had lost touch with its majority. A trace of each early refusal showed a sensor that was still hoped for, in a round whose first query was about to end.

**The fix.** Each query has its own last moment. A round that can do no more for its first reply refuses only the queries that have at most a quarter more time, and plans again for the others.
A coordinator's round has queries of one class of deadline only, so it was left as it is.

| seeds 22 and 23, the first two slow seconds, with free work | before | after |
| --- | --- | --- |
| bad refusals of mins with long deadlines | 2 and 4 | none |
| share answered | 71.6% and 70.4% | 72.4% and 70.4% |

**The test** is `TestRoundThatGivesUpOnOneQueryGoesOnForThoseWithMoreTime`.
