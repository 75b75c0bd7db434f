# A calm day after partitions, the index and the model of arrival

Partitions, the count index and the model of arrival all changed code that an ordinary site runs. The question was whether such a site pays for them.

`bracket bench` ran `day` (seed 871, full size, 60 s, three servers, one partition) on 32 quiet cores. The builds alternated, three runs each. All six runs were valid, and answered every query after the warm-up.

| | 2807d74 | fdb7c24 |
| --- | --- | --- |
| field cost a second | 6,821 to 6,874 | 6,798 to 6,874 |
| p99, ms | 106.9 to 107.0 | 108.5 to 110.0 |
| p99.9, ms | 139 to 144 | 154 to 160 |
| refusals in the warm-up | 211 to 438 | 129 to 183 |
| cores of server 1 | 0.48 to 0.56 | 0.51 to 0.60 |
| its memory, MB | 368 to 382 | 283 to 297 |

Field cost is level. The p99 was not meant to rise, and it is 2 to 3 ms higher. [The rules against wrong answers](../checking/what-closing-the-kinds-cost.md) had added about 1 ms of that. The rest has not been traced.
The planner takes a third less time in replay, but a real server uses no less CPU at this load. That has not been traced either.

## Runs that say nothing

Six runs at a million sensors were lost because the virtual machine's host took between 260 and 1,750 core-seconds from each. They looked like collapses of the product.
Spin all cores for five seconds before a run, and read the stolen time in `/proc/stat`. Read it again afterwards, since one machine passed that check and was then starved.

## The released clients

The command and the Python library of 2807d74 were pointed at three new servers with four partitions. Queries, `by`, `watch` and `status` worked from the command, and queries from Python.

## A faulty day, for comparison

`tail` (seed 872, full size, 120 s) ran in the same way against eb4ace2. The new runs cost 18,636, 18,785 and 18,797, answered 72.64% to 72.81%, and were all valid.
The two valid old runs cost 21,544 and 21,890, and answered 72.82% and 72.78%. The third had 17 late replies. The host took 140 to 390 core-seconds from each of the last four runs, and one new run among those had 22 bad refusals.

## Looking for the 2 ms

A replay of `day` (seed 9, three servers, 12 s after the warm-up) shows no rise, so the cause is probably in real time and not in the decisions.
The p99s of 200 ms counts, mins and sums were 97, 105 and 102 ms under 2807d74, and 96, 104 and 99 ms with [the new order of work](../checking/a-generator-trips.md). Field cost was 7,325 and 7,322.

Two pairs of real runs followed (seed 871, 50 s), with the builds side by side on quiet cores. All four were valid.

| | 2807d74 | with the new order of work |
| --- | --- | --- |
| p99 of 200 ms queries | 104.0, 103.0 | 104.1, 104.0 |
| p99 of all queries | 107.6, 110.2 | 120.9, 112.6 |
| field cost a second | 6,802, 6,860 | 6,876, 6,936 |

So the rise is among the queries with longer deadlines, and field cost is 1% higher in both pairs. Neither has been traced. The later build also has other changes to the policy and the field link.

## After the work on calm days and scheduling

b4ad330e and 2807d74 ran 75 s of `day` at seed 9313 in turn, three times each, on a quiet machine of 32 cores. All six runs were valid, and answered every query after the warm-up.

| | 2807d74 | b4ad330e |
| --- | --- | --- |
| field cost | 7,168 to 7,210 | 6,888 to 6,925 |
| p99 of queries with 200 ms | 103.3 to 103.9 | 104.1 to 105.6 |
| p99 of queries with 2 s | 136 to 144 | 170 to 182 |
| p99 of all | 107.3 to 107.6 | 111.2 to 113.0 |

Cost fell by 4%. The p99 at 200 ms was not to rise, and it rose by about 1 ms, which has not been traced. Longer deadlines now wait for pushes on purpose.
