# What wide rounds cost

[Rounds across partitions](rounds-across-partitions.md) could cost more than one planner in two ways: in the field, and in the servers' time.

## Field cost

The target was eight partitions within 8% of one, with p99 within 15 ms and no more refusals. These are deterministic replays of 20,000 sensors
for 70 s on five servers, with one seed each. Noise is about 1%. Cells are the extra field cost in percent.

| change | adhoc | site 1 | sliced site 8 |
| --- | --- | --- | --- |
| as first built | 8.1 | 6.7 | 6.1 |
| just before the next two | 7.6 | 5.2 | 5.3 |
| every partition hears what a count paid at the margin | 5.3 | 5.0 | 5.5 |
| and where another partition's min stands | 5.0 | 4.5 | 2.3 |

Sites 21 to 24 and 28 were meant as the judges, and site 24 failed: it went from 6.2% to 10.9%. My first two guesses were the dealing without offers and the limit on offers, and
undoing either changed nothing at all. The cause was a side effect of sharing a min's floor. Its demand is now told at the round's end, when the floor is known. By then the probes had narrowed the tally,
so the promises seemed to have width to spare, and a rare question's note was dropped. With that mended, site 24 costs 4.9%. Four fresh sites then became the judges:

| site | extra field cost | p99, one and eight | refusals, one and eight |
| --- | --- | --- | --- |
| 31 | 1.3% | 172 and 175 ms | 0 and 0 |
| sliced 32 | 1.9% | 189 and 176 ms | 0 and 0 |
| 34 | 1.8% | 265 and 279 ms | 4 and 3 |
| sliced 36 | 2.9% | 524 and 505 ms | 0 and 0 |

All were valid. The p99 here is the mean over aggregates and deadlines of each one's p99, weighted by queries. By that measure sliced site 28 misses the target: it costs 3.4% more,
and its p99 rose by 20 ms, and by nearly 50 ms for some mins and maxes. It had fallen by 7 ms before the floors were shared. I suppose that looser promises need more batches of scouts, but have not traced it.
`tail` cost 1% more with slightly fewer refusals. `failover` had no refusal outside its blackout, and 40 more of 2,311 within it.

## The coordinator's own load

`BenchmarkWideRound` runs 1,000 counts a second over 40 partitions, each lasting up to 60 ms. A round takes 0.27 to 0.52 ms on a busy machine, without encoding.
So 1,100 rounds a second need 0.3 to 0.6 cores in the whole cluster. A round has 198 messages: an Open, three reports and a Close for each partition.
There are next to no repeats, because a replica that has spoken of any round in the last 12 ms is not asked again. So I left the coordinator alone.

## The partitions' load

This was the real cost, and replays hid the worst of it, since work takes no time in them. `day` with a million sensors and 3,000 queries a second is valid in replay on eight partitions.
On real processes its cold start never ended.

| finding | change |
| --- | --- |
| Each cold round read every sensor three times: 21% of all server time for the tally, 16% for offers, and 10% to look for boundaries. | Offers over more than 1,000 sensors are made only on request, and a count that needs nearly every probe is dealt without them. The search for boundaries visits only the parts that have one. |
| Offers were still a fifth of that replay's time, because each report made them afresh. | They are kept until the expected width changes. |
| A lone planner that is behind merges a lane's queries into one round. A replica cannot, so rounds came faster than it could read them. | Reports tell of their long steps, and each server has a pacer. A limit at the replica would not do: each partition would drop different rounds, and none would be whole. |
| When all three replicas were slow, each query was begun on all three. | A query stays where it is if the other replicas have been overdue too. In the test of that, 300 queries cause 40 Opens in place of 187. |

The pacer was wrong twice. It first counted steps of over 8 ms, a figure from a busy machine, and on quiet cores the planners stayed flooded. I put a cold step there at about 6 ms, and the threshold is now 2 ms.
It also took the median partition's time, so that one starved replica would not hold up a server. In a run with five partitions, the wide counts then never warmed up.
I believe that the last cold partition was flooded for good, and a cold round now pays for its slowest partition. That run was not repeated.

Other causes of the cold start were mended in the same hour, so the gain of each change on real processes is not known. The pacer's constants are argued, and not tuned.

## What could come next

Warm counts still take about 0.4 cores of each replica at 6,000 a second, in a replay of two partitions of 125,000 sensors. Each server has a lane for each deadline of each question.
If a long deadline could share a short one's round, I estimate that `day` would need a third fewer rounds.
