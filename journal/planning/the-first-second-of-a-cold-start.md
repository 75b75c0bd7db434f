# The first second of a cold start

Five million sensors [refused 34% of queries](../checking/nine-servers-under-pressure.md) in their first second. We looked for a better order of work, and found none worth keeping.

## What fills that second

That run came before [a first promise pushed](the-second-wave-of-a-cold-start.md), so its wave of probes has gone. A replay of 400,000 sensors that had been idle for 12 s now sends 33,000 probes in the first second, and 23,000 to 32,000 in each of the next.
But its first 100 ms take five times the usual CPU.

We modelled a server of that site with 30,000 sensors in four partitions, on two cores that are 14 times slower. Its first second also refuses about a third of its queries, nearly all in the first 500 ms.
The cause is vouches. Applying them takes 30% of the cores, and usually they are spread over each second. The first wide count asks every idle station at once, so 300 ms of all the cores arrive together, and frames are applied in order.

## What we tried

These are the refusals of a whole cold start, as a mean of three seeds. The field has been running for 12 s, or for only 1 s.

| | after 12 s | after 1 s |
| --- | --- | --- |
| as it is | 88 | 121 |
| wide rounds wake idle stations over half of their time | 81 | 112 |
| over four fifths of it | 77 | 114 |
| first contacts and renewals wait while frames do | 84 | 124 |
| no work on prices at all (two seeds, which otherwise had 86 and 122) | 76 | 106 |
| no counts are asked in the first second | 11 | |

Spreading the vouches gains little, since a count has only 500 ms for work that takes 300. When we spread them further, sums lost half as many, but every count was refused. Each option would also delay rare wide questions on sites that have time to spare.

The last row shows that the harm is in the counts' wave coming together with the sums' own. Callers that begin a second apart avoid most of it.

## Not tried

- The first vouch after a pause fills all the remembered samples of each sensor, where later ones fill one. That was a third of the excess in the replay's profile. Queries with an age need some of those samples.
- The simulation's limit on CPU keeps a server from working before time zero, so its scenes have no head start. We moved the queries later instead.
