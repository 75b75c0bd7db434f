# Resting between searches for an earlier instant

## The problem

With an age of 5 s, `tail` had never been valid on real processes. Its worst class was 30 to 40% good, while fresh `tail` was valid. A replay in which work is free showed nothing.
`bracket replay --servers 3 --max-age 5s --cpu-time 1` did: on seed 31 the worst class was 40.25% good, and every failing class was a count.

In that replay's profile, looking back took 80% of the planner's time. A lane remembered an instant that had answered, but not that none had. While 5% of the sensors are cut off no instant can meet a tight count, so each round read all 48,000 sensors at up to four instants.
Those reads also pushed out the parts that the lane had kept. One tight query in a round was enough to bring this on.

## The change

After a search, a lane rests for 25 times as long as the search took, by its counted work. Meanwhile it tries only the instant that last answered. So searching takes at most 4% of the time for each question, and a small question is as good as unchanged.

These are runs of the onset's simulation with three servers that are not robbed, an age of 5 s, and 0.7 times the usual prices (seed 21). From 30 s, 5% of the sensors are slow or cut off.

| rest | slow: bad refusals; busiest engine; answered | cut off: bad refusals; worst class; busiest engine | cost in the calm |
| --- | --- | --- | --- |
| none | 0; 44 to 82%; 98.1% | 377; 85.3%; 100% | 4,933 |
| **25 times** | 0; 26 to 46%; 97.5% | 6; 99.9%; 73 to 82% | 4,919 |
| 100 times | 5; 23 to 38%; 97.4% | 6; 99.9%; 68 to 75% | 5,248 |

A rest of 100 times began to hold up the sums of the hot feeder, which cost more. Fresh queries kept the busiest engine 23 to 67% busy in the cut.
**It costs** half a point of answers in the slow spell, on this one seed: a count that a later instant would have met goes on to a fresh round.

With free work, three unseen sites of 10,000 sensors replayed exactly as before, with ages of 2 and 5 s and with faults. Aged `day` at full size cost 2,757, against 2,814.
`TestCountThatNoInstantMeetsIsSeldomSearchedFor` counts 2,000 units of work for each query's age, where there were 31,000.

## What it did not cure

[Later work](../bugs/an-age-overloaded-the-planner.md) found that the rest itself made the burst worse, and made aged `tail` valid.

We had hoped that the same waste explained why an aged run now and then costs twice the usual. It does not seem to. With prices of 2.5 times and no fault, both builds lost the saving (7,635 and 6,421 a second, where 2,800 is usual), and neither was valid.
All the recurring questions gather at once at each still, and that filled two of three engines for a whole second. Callers then miss the still, and their fresh rounds spoil the next. **That burst is what stands in the way** on slow or robbed servers. Spreading it needs a longer lead, and so more stills, which we did not try.
