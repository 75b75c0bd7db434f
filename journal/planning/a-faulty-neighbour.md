# Refusals caused by a faulty neighbour

## The problem

Two 30-minute soaks (5,000 sensors, 300 queries/s, seed 21) broke no promise, but each had two classes of sums just under 99% good.
A third, at `f701e07`, passed with 99.02%. It had 88 bad refusals, 44 of them in the first 3 s of a cut of single sensors.

I played the same workloads, server faults included, through the deterministic simulation with a throwaway driver, at about 25 s a seed.
Three of six seeds failed there. Each bad refusal was listed with the faults near it, and a few with their station's frames.

## Causes

| what happened | fix |
| --- | --- |
| A station holds its vouch for a missing signal as long as its recent deadlines allow, and a deadline is remembered for only 1 s until it has recurred for 8 s. Under a new leader, many stations were therefore set for longer queries. One cut sensor held the vouch for 365 ms or more, and a 200 ms sum waited for it, with the sound sensors at their limits. | A round whose deadline is too short for the station's patience asks for the vouch when its own patience would have run out. |
| A snapshot vouches at once. Punctual sensors that it left behind shared the follow-up of a slow one, 350 ms later. | They get a vouch of their own. |
| A probe was answered just before a sample that ended the new promise, and that sample's signal overtook the report. The station then waited for a signal that had already come, so the sensor was silent for a whole sample. | The newest signal is applied again after each report. |
| A lapse was told with the vouch, which a cut neighbour held for 140 ms. That left no time for a probe. | It is told after half the patience, in a frame of its own. |
| A sensor caught on a sample boundary counted as a blocker, so a refusal was wider than the yardstick by more than its accuracy. | The others make up for it. |

| build | bad refusals on seeds 21 and 1 to 5 | on 24 seeds | lowest class of those | mean field cost |
| --- | --- | --- | --- | --- |
| `f701e07` | 99, 103, 60, 114, 68, 103 | | | |
| the first fix | 15, 19, 19, 13, 9, 24 | | | |
| the first two, `9ed3c46` | 14, 15, 11, 10, 14, 14 | 315 | 99.52% | 376.3 |
| all five, `1566560` | 10, 6, 11, 7, 9, 11 | 206 | 99.71% | 377.7 |

On `day` the only cost that shows is the frames for lapses: 20 a second, or 0.3% of the field cost. With the last three fixes, bad refusals on the
recordings fell from 42 to 14 and on `tail` from 23 to 15. On `adhoc` they rose from 51 to 63. These are single replays of seed 1.

I did not build a longer memory for deadlines. It would leave the first short query to a station exposed, and it would let one hasty
caller make every slow sensor pay for a second vouch.

## In real time

Each run took 30 minutes, with two to four of them sharing four cores. No reply was wrong, stale or backward.

| build | seed | bad refusals | lowest class | result |
| --- | --- | --- | --- | --- |
| `9ed3c46` | 21 | 16 | 99.78% | not valid: 3 late |
| `9ed3c46` | 41 | 21 | 99.46% | valid |
| `894b504` | 42 and 43 | 9 and 9 | 99.94 and 99.85% | valid |
| `842ac47` | 21 and 44 | 8 and 14 | 99.93% for both | valid |

The three late ones were counts of 2,400 sensors, in the four minutes when four soaks shared the cores. I take them for explained replies that
lacked CPU, but did not prove it. A 2-minute run with 45 cuts of stations, alone on four cores, had 36 ms to spare.

## What is left

Of the 206, 177 were a little too wide when time ran out. In those that I read, one probe was still out. Probes are chosen to fit if they take
1.4 times their usual time, and now and then one takes longer. Such refusals come singly, and a class of sums has about 1,650 queries.

A station that has just stopped being slow still counts its sensors as late for a sample or two. If one of them is cut then, the rest wait
for the follow-up. I think that explains three refusals in the 24 seeds, but did not trace them.

## The worst second of `tail`

It cost over five times `day`'s mean. Tallying each plan's cost by its reason showed about three quarters of such a second going to sums that
made up for blockers. When 5% of sensors fail, a feeder learns of its 15 one by one, as their stations take the next sample. With one or two known,
an answer is still possible, if nearly every other sensor is probed. But a station that misses a signal holds its vouch, so the next
blockers are often among the vouches that the round is still waiting for.

| option | worst second in replays of seeds 1, 2 and 3 | mean field cost |
| --- | --- | --- |
| make up at once | 38,587, 38,684, not run | 11,569, 12,160, not run |
| if there is time for two batches, wait for the evidence on its way; batches timed by the inventory's latencies | 31,821, 34,358, 31,691 | 11,051, 11,553, 10,969 |
| the same, timed by the chosen sensors' present round trips if those are longer | 31,756, 34,642, 30,916 | 11,099, 11,628, 11,052 |

I kept the last, because the second could wait until a sensor that had turned slow no longer fitted. A 200 ms query has no time to wait, and still makes up at once.

In real time on 8 shared cores, at `754d9a0`, seed 1's worst second was 36,130, against 39,315 with the wait taken out, and seed 2's was 31,950.
Only the first of those runs was valid. The engine fell behind in the others, as it did in three runs on 4 cores.

I did not build a guess at the coming blockers from the share of the site that has just fallen silent. It would refuse queries that can be answered.
