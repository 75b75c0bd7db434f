# Prices that hear of probes

Figures are field cost in `bracket replay` with one server, at a scale of 0.1 and one run each, unless stated. Ratios are geometric means.
Any change draws other delays, which moves one workload by about 1% and a mean by 0.3%. We tuned on 18 to 24 workloads: outside sites from 501 on, four stories, `day`, the recordings and our own first seeds.

## The problem

Unseen calm sites were to cost 0.68 of the better `adaptive` of df31a54. **That was missed.** They now cost 0.77, where they cost 0.80.

We labelled every contact on 24 workloads. These are the mean shares of field cost.

| cause | share |
| --- | --- |
| pushes for sums | 43% |
| vouches | 29% |
| probes for sums that had been asked three times or fewer | 8% |
| probes for sums that are asked in every sample | 6% |
| other probes for sums, and renewals | 8% |
| counts, mins and maxes | 6% |
| a lone server's checks of its clock | 3.5% |

The pushes [have little left to give](how-good-the-bands-are.md). But a sum that is asked in every sample should need hardly any probes, so we traced the dearest ones.

## A price that moved the wrong way

On site 509 a sum of 26 sensors probed seven of them in every sample, which was 9% of the site's cost. Its promises took 1.5 times the accuracy, while the policy saw 0.8 and kept lowering the price.

An episode begins with some question, and not with a sample. So an earlier question in the same sample had already probed, and the survey took those exact readings for narrow promises.
The survey now counts the bands of such sensors. The planner also tells what the dearest probe paid for a unit of width. A sum's bias moves until promises and probes pay the same for their last unit.

| change, alone | cost | |
| --- | --- | --- |
| count the bands that probes hid | 0.989, and 0.86 on site 509 | kept |
| learn the bias from what probes paid | 0.994 | kept |
| the same, beside the old rule that went by the width held | 0.998 | |
| 2.5 times the gain, and a wider limit on the bias | 1.007 | |
| half the weight on what probes paid | 1.003 | |
| 0.4 or 2 times the lean against a passing excess | 1.004, 1.002 | |
| let the bias fall without probes, even if the promises seem too wide | 0.998 | not kept, since sensors that are too slow to probe would then be refused |

[An earlier feedback of probes' prices](pricing-promises.md#prices) had been taken out, because it only hid lapsed promises. This one also gained less than the plain bug beneath it.

## Leases

On `day`, probes rose a minute after each promise was made. A plan does not count on a promise whose lease has ended, unless a probe could still follow the news of a lapse.
The policy judged that by the sensor's own delay, but the news comes with the vouch, which waits for the station's slowest sensor. The policy now allows for that, and gives those sensors the long lease.
Full-size `day` with three servers fell from 7,562 to 7,277. No test of what happens when demand ends had to change.

We first guessed that leases only had to grow faster. Eight times a demand's age gave 1.001 on two-minute workloads. It is kept for long runs, where a sensor then meets fewer expiries.

After a blackout, sensors hold promises whose profiles the servers have lost. Prices now allow for those bands. With the new bias, full-size `failover` cost 8,347, against 8,906 on earlier code. The two were not measured apart.

## What did not pay

| idea, alone | cost |
| --- | --- |
| A fading price on sensors that new sums have lately asked about | 0.994, but three faulty sites cost 6 to 8% more, since each width that blockers leave counts as a new sum. It is the commit "Try a price for sums that have yet to be asked". |
| Lower or higher odds that a new sum comes again, beside that price | 1.004, 1.005 |
| Following a beat from the second episode, if its gap is whole seconds | 1.001 |
| Starting each sum with the usual bias | 1.003 |
| A slower price for sensors whose bands last long | 1.001 |
| Charging a frequent sum's members even if it would probe them anyway | 1.001 |
| Filling 102% of the accuracy, and not 96% | 1.002 |
| A third of the price on width that nobody has asked about | 1.000 |
| Counting more of a rare sum's probe as waste | 1.005 |
| Pricing the push of a station's only sensor as nearly free | 0.995 on a site of tiny stations, and 1.000 over 14 workloads |

## The judgement

This includes [the waiting that was kept](waiting-again.md). None of these workloads had been used before.

| workloads | cost, over that before | worst change in answers, in points | bad refusals | runs not valid |
| --- | --- | --- | --- | --- |
| outside sites 601 to 612, and four stories | 0.964 | 0.00 | 0 to 1 | 0 to 0 |
| 24 faulty outside sites, and 16 hard ones of ours | 0.972 | -0.11 | 39 to 32 | 3 to 4 |
| the five hard ones that either build had failed, with other delays | 0.966 | -0.08 | 16 to 24 | 1 to 2 |
| all 16 hard ones, with a third seed of delays | 0.967 | -0.29 | 40 to 20 | 4 to 1 |
| four faulty and four hard ones, with three servers | 0.995 | -0.04 | 1 to 0 | 0 to 0 |

Bad refusals come in bursts, and most of those that we read were counts and mins. These runs show no rise overall, but they are too few to rule one out.
Two small changes came after them: the idle server's check of its clock, and a fix to rounding in a `topk`.

Over half of the calm gain is the lone server's checks, which three servers never paid. Sensor cost alone is 0.986.
With three servers, full-size `day` costs 7,277 against a target of 7,000, and `failover` 8,170 against 8,500. Both runs were valid.

**The floor.** Sensor cost is already 0.69 of the baseline's, and both pay nearly the same for vouches. On `day` those are 4,000, so its target needs another 8% off the sensors. Nothing that we tried alone gave over 2%.

Hours of the recordings could not be run, because they are too short for a workload of even ten minutes.
Half an hour of a generated `day` and of site 614, each with 2,000 sensors, had 0.98 to 0.99 of the earlier sensor cost.
