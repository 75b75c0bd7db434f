# Fewer vouches

Figures are cost a second from `bracket replay`, one run each, at scale 0.1 unless they say otherwise.

## The problem

Station cost is half of field cost on `day`, and over 80% on a site of tiny stations. We did not know how much of it the questions need.

## The floor

A query needs a vouch from each of its stations, sent after its sample began and before its wait ends. Taking each as late as it can be gives the fewest.
We priced each at its station's cheapest sensor and ignored delays, so the floor is too low where periods are mixed or links are slow.
"Rates" also leaves out the sensors of counts, mins and maxes that declare a rate, as if they were always far from mattering.

| full size | every sample | no waiting | waiting | and rates | paid | of which follow-ups | bare exchanges | sensor cost |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | 4,000 | 4,000 | 4,000 | 3,699 | 3,953 | 9 | 17 | 2,980 |
| `storm` | 86,056 | 86,057 | 64,411 | 64,402 | 88,306 | 1,545 | 2,947 | 55,904 |
| site 43 | 4,168 | 4,234 | 4,231 | 4,027 | 4,777 | 65 | 101 | 9,756 |
| site 45 | 251,163 | 251,121 | 234,050 | 234,020 | 235,459 | 184 | 8,445 | 48,179 |
| site 46 | 3,212 | 3,212 | 3,212 | 3,211 | 3,783 | 542 | 16 | 62,307 |
| site 50 | 26,176 | 26,208 | 26,025 | 22,025 | 25,424 | 95 | 316 | 16,816 |
| site 53 | 14,655 | 14,641 | 14,641 | 13,743 | 14,075 | 1 | 294 | 100,497 |
| site 54 | 10,886 | 10,885 | 10,887 | 10,874 | 11,285 | 84 | 127 | 58,580 |

We expected much to be spare. But at full size some question with a short deadline reaches nearly every station in every sample.
Waiting for most of a deadline, or with deadlines from 500 ms, lowers the floor by under 3% more, except on `storm` (10%).

## Options

| idea, alone | result |
| --- | --- |
| Keep no time for a probe where every promise is leased (`0554424`, reverted) | Station cost 0.90 on `storm`, 0.93 on site 45, 0.98 on site 51 and 1.00 on six others. Field cost 0.94 on the first two. |
| Keep half of that time | Station cost 0.98 on `storm` and 0.97 on site 45. |
| Shared instants, simulated by moving recurring queries to multiples of 1 or 2 s and halving their deadlines | Field cost 1.01 to 1.19 on seven workloads. A moved query can no longer wait for a vouch. |
| Rarer vouches for mins and maxes, by declared rates | Not built. The floor allows 13% of station cost on site 50, and 0 to 6% on the other sites. |
| Reading a station's only sensor in place of vouching for it | Not built. Such vouches are 41% of station cost on site 45. A reading costs the same, so only its width is won. |

`storm`'s waste was at its satellite stations, whose vouches are the dearest. Time for a signal and a probe took most of a 2 s deadline, so they never waited.
At full size, with the change to counts below, `storm` fell from 144,239 to 139,110 in field cost, and from 87,638 to 81,806 in station cost.

We kept that at first, as 19 fault sites were valid with one server. With three, site 45 with faults was not valid on 2 of 3 seeds, with 17 bad refusals.
Half the time gave 2 of 4 and 15, and all of it 1 of 4 and 12. Those are few runs, but an invalid one counts for nothing, and only two workloads gained.

## Bad refusals of counts

Site 79 with faults was not valid. Links had slowed to 1.5 s, which still fits a 2 s deadline. One sensor's noisy delay made it look too slow, so no answer
seemed owed, and a quick straddler went unprobed. In a count each blocker takes just one more probe, so the others now always make up.

Over four seeds of that site, 2 runs were not valid before, with 8 bad refusals, and 1 after, with 2. Of 19 fault sites on one seed, it is the only
one that is not valid, where two were. Other changes landed in between. So the fault is not cured: a probe that takes three quarters of a deadline
is sometimes late, and nothing hedges it.
