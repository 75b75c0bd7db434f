# Pricing promises

Figures are sensor cost from `bracket replay`, one run each, at 10,000 sensors unless they say otherwise. The workloads are from outside this
repository: a family of sites, the same with faults, six stories, and `day`. We tuned on 12 sites and one seed of the stories, and judged once on
24 other sites and another seed. Ratios are to the cheapest valid run of two settings of `adaptive` and one of `filters`, made with the previous
release, so that the planner's gains do not lower them.

## The problem

The previous policy had been tuned on one grid. It cost 0.67 of the best baseline there, 0.92 on the family, and 0.99 with faults.
It repriced every overlapping sum inside each contact, which collapsed a site with 40,000 questions. And a profile took 232 bytes.

A sketch made beforehand showed where the cost could fall: joint prices, bands on readable values, bands that narrow on a beat, and floors by expected
cost. It also found nothing in correcting prices by measured costs, long-run prices, a feeder-wide trend or a longer history, so we did not repeat those.
It had 48 constants, 22 Kalman filters and unbounded work.

## The result

| | previous | now |
| --- | --- | --- |
| six stories | 0.78, one not valid | 0.64 |
| 24 sites | 0.92 | 0.67 |
| the same with faults | 0.99, three not valid | 0.69, two not valid |
| the worst of those 54 | 1.58 | 0.86 |
| the first 10 s: stories, sites, faults | 1.56, 1.70, 1.81 | 1.05, 1.17, 1.24 |
| sites, over the best of three deadbands | | 0.39 |
| stories and sites, with `star` among the baselines | | 0.65, 0.70 |
| `day`, the recordings and `adhoc`, over the previous policy | 1 | 0.93, 1.05, 1.00 |

The planner changed over the same time. Across its scouts for mins and its patience with faults, our tuning sites went from 0.70 to 0.68, and with faults from 0.76 to 0.70.
Each invalid run has three bad refusals, and fails in a class with a 5 s deadline. We missed 0.62 on the stories, and 1.03 on the recordings.
After the planner's fixes for those two, a second run (`ceaa214`) gave 0.64, 0.66 and 0.70, a worst of 0.91, and 1.07 on the recordings.
Another run with faults was then not valid: eight bad refusals, under a 1.5 s round trip with a 2 s deadline.

## What each part gains

Each was switched off by itself, on five stories, four sites and the recordings.

| without | cost | where it shows most |
| --- | --- | --- |
| bands that end on readable values, and with them the two levels below | 1.17 | recordings 1.83 |
| solving each sum with the others' prices held | 1.06 | stories 1.09 |
| bands that are narrow only on a beat | 1.03 | |
| learning each sum's bias | 1.03 | recordings 1.13 |
| meeting every sensor at the start | 1.03 | the first 10 s, 1.5 |
| two levels and patterns | 1.02 | recordings 1.23 |
| sparing members that a sum would probe anyway | 1.01 | sites 1.03 |
| renewing first guesses after 12 s | 1.01 | `day`'s counts, which doubled |
| renewing stale and lapsed promises | 1.01 | see below |
| slopes; bands that start narrow | 1.01 each | |
| leaving out offers that are no better than the sensor's own | 1.00 | it saves bytes |

Meeting every sensor and renewing its first guess save nothing in the long run. They move first contacts into the warm-up, where the baselines
have theirs. We had refused that before. It stays because a first question then finds profiles to solve a price from, which let us delete all the
rules for sums with no price.

## The sensor's model

A profile is now noise, wander, drift and jumps, from eleven of Holt's smoothers mixed by likelihood. We tuned it apart from the system, on the rate of exits at
equal mean width, where a run takes seconds. It gave 0.085 on sites and 0.099 on stories, against the sketch's 0.088 and 0.107. After that nothing paid:

| idea | result |
| --- | --- |
| a pull towards the mean, as a shift of the centre or as a slope (`5530288`) | the search drove its weight to nearly nothing |
| keeping to two levels across a stray sample (`5344be9`) | the recordings' sums 0.5% worse |
| four memories of the errors' size, mixed by likelihood (`6d5f38e`) | stories 0.1032 to 0.1028, recordings 3% worse |
| bands that shrink after a gust (the same commit) | stories 0.1022, recordings 5% worse again |
| bands that shrink if chosen on few samples | 1 to 4% worse in the system |

That search also misled us. It gave noise two thirds of its quantile, which finds the best width but makes the band look cheaper than it is. So a centred band beat
two levels when it should not, and the recordings cost 12% more. The constant is gone.

## Prices

We first fed probes' prices back into how much of an accuracy to hand out. On one site the fleet's sum was probed in every sample although its promises seemed to
take 82% of the width. We blamed slow sensors, and then our estimate of exits. The cause was dear sensors whose promises had lapsed: each plan left them at
their limits and probed 20 to 90 cheap ones instead, for ever. Renewing them cut that site's sums by 31%, and ten workloads' by 7%. The feedback had only hidden it,
and without it fourteen workloads, four with faults, cost 2% less. So sums ignore `Probed`.

Leaning on the price in proportion to the excess left one story with a fifth of its accuracy unused, and the recordings 7% over. The tables are wrong in a way that
lasts, so each sum now learns its own bias.

Lapsing in place of pushing seemed to gain 2% early on, and nothing once prices were right. It made a test of uneven links refuse, since a lapse needs one more round trip.

## Mins

Each end of a band is placed by the pushes and the probes that it would draw. Of nine constants that we moved, none gained over 2% of the mins' own cost. Charging a witness for the floors that
its ceiling would overtake was 1 to 2% worse (`5a4499c`). Sensors that all move together, within a few accuracies of the min, remain the dearest case.

## Bounded work

`Terms` reads one account, and passes over members run in the background. A pass waits for memory, at about 300 ns a member on a busy machine.
On a full-size site with 27,000 questions in a minute, where `adaptive` costs 39,600:

| | cores for passes | cost |
| --- | --- | --- |
| first version | 1.0 | 28,400 |
| members loaded together, and fewer passes | 0.63 | 26,900 |
| that, with three eighths of the visits | 0.26 | 29,500 |
| a sample of each large sum's members, and all passes of large sets put off | 0.31 | 30,500 |
| only their surveys put off, and ended questions dropped sooner | 0.31 | 25,300 |
| that, with two ninths fewer visits (kept) | 0.26 | 26,200 |

Putting off all passes kept one-off questions in the prices, and bands narrow. What must be on time is the end of a demand.
`Terms` takes a further 0.13 cores there, shared among the servers.

## STAR

`star` splits each accuracy by the cube root of cost times variance, and its bands follow our own forecast of the slope. With the present planner it costs 1.03 of the best other
baseline on the sites, and is the best on 9 of 24. On the stories it costs 1.23. We tried five settings, on eight workloads.
