# Small gains in a tuned policy

Figures are sensor cost from `bracket replay` at scale 0.1, one run each, as geometric means over that of the code before the change. Under 0.5% is noise.
We tuned on sites 201 to 224, fault sites 213 to 260, the stories' seeds 11 and 12, and more seeds of `market`. We judged once, on sites 301 to 324 and seed 31.

## The problem

The policy [missed three targets](pricing-promises.md#the-result), and about one fault run in ten was not valid. We labelled every contact on eight workloads.
Pushes were 59 to 82% of sensor cost. Probes for new sums were up to 20%, on sliced sites.

We looked first for a gap between the replay and a real site, and found none. Three servers cost 0.2 to 0.7% more than one.
Twenty times the policy's share of the CPU saved 0.4 and 1.9% on two full-size sliced sites.

## Ideas, each alone

| idea | stories | sites | recordings and `day` | |
| --- | --- | --- | --- | --- |
| hand out the width that a waiting sum gets back from later pushes | 0.987 | 0.987 | 1.000 | kept |
| follow less of a doubtful slope in a long-lived band (`e8481ab`) | 0.998 | 0.987 | 0.993 | kept |
| trust slopes, jumps and overdue questions less (`cd91396`) | 0.995 | 0.992 | 1.004 | kept; the first 10 s cost 0.93 to 0.95 |
| leave fewer sensors to the probes of a frequent sum (`b55a452`) | 1.000 | 0.997 | 0.987 | kept |
| narrow first bands, and wide idle ones (`869751b`) | 1.001 | 0.995 | 1.004 | kept; the first 10 s cost 0.85, 0.69 and 0.61 |
| learn a rare sum's bias sooner (`48f0edb`) | 1.003 | 1.000 | 1.001 | reverted |
| fill less of a frequent sum's accuracy (`2373d1c`) | 1.001 | 1.001 | 1.004 | reverted |
| follow a beat that holds those of two sums (`fe89899`) | 1.000 | 1.003 | 1.000 | reverted |
| solve a periodic sum's price from the moves between askings (`96898b4`) | 1.002 | 0.999 | 1.000 | reverted |
| smoothers that pull towards the mean, as a slope, a shift or both | 0.997 to 1.002 | 1.004 to 1.008 | 1.002 to 1.009 | not committed |

We expected 5% from the pull, since the sites' signals do revert. It has now failed three times, probably because 64 samples cannot tell reversion from drift.

Moving sixteen other constants, mostly by a factor of two or more, gained at most 0.7% on the stories or the sites. One, the price of width that nobody has asked about,
did two jobs: raising it made the start cheaper and the rest of the run dearer. It is now two constants. On full-size `day` the first 10 s fell from 12,250 to 7,230 a second,
and the server's CPU time did not rise. One full-size sliced site paid 3% more afterwards, and about half of that is the wider idle bands.

## What a push adds to a vouch

A vouch costs as much as the cheapest sensor that has not just pushed. Cheap sensors got the narrowest bands, so a small station often paid its second sensor's price.
Sums now count that in the cost of a push (`9508e0c`). Field cost fell by 4.6% on site 215, which has small stations and very uneven costs. It moved by about 1% or less on nine others.

A station's only sensor pushes for nothing, since its vouch would cost the same. Pricing it so saved 0.4 to 1.4% of field cost on four sites of small stations.
It also raised their sensor cost by 10 to 24%, all moved from station cost. We left it out, as the extra pushes take bytes.

## Bad refusals

`market` was not valid on seed 11. A link had slowed to 1,115 ms, which still fits a 2 s deadline. Its batteries are sampled every 10 s, so their new delay was known from
one noisy signal. One passed for too slow, and for 10 s the others did not make up for a silent sensor.

| idea, on twelve fault runs with three servers and two seeds of the delays | bad refusals | not valid | sensor cost |
| --- | --- | --- | --- |
| before | 26 | 2 | 1 |
| doubt every measured delay more | 15 | 0 | 1.02 |
| before, on later code | 33 | 3 | 1 |
| doubt it more only where samples are over 2 s apart (`d533d94`, kept) | 24 | 1 | 1.00 |

Three more ideas were tried on 36 fault sites. None made more runs valid, so none was kept.

| idea | bad refusals, before and after | sensor cost |
| --- | --- | --- |
| make up for blockers even if they may take 1.25 times the accuracy | 63, 50 | 1.034 |
| keep 60% of the deadline when probes are put off | 63, 53 | 1.009 |
| put no probe off if any sensor of its station has slowed | 46, 58 | 1.009 |

Site 79 was valid in all these runs. Site 45 fails on some seeds in the first 2 s of a slow fault, where a signal misses a 1.5 s deadline. We did not find out why it is so late.

## The result

At `016edd1`. The baselines ran at `df31a54`, and each workload takes the cheapest valid run of two settings of `adaptive` and one of `filters`.

| | result | target |
| --- | --- | --- |
| six stories | 0.632 | 0.62, missed |
| 24 sites | 0.668 | 0.7 |
| the same with faults | 0.692, three not valid | 0.75, all valid; missed |
| the worst of those, and of `railway`, `heating` and `sewer` | 0.83 | 0.9 |
| the first 10 s: stories, sites, faults | 0.78, 0.84, 0.87 | 1.3 |
| sites, over the best of three deadbands | 0.36 | 0.4 |
| `day`, the recordings and `adhoc`, over the default at `df31a54` | 0.92, 1.00, 1.00 | 1.03 |
| field cost on `water`, at full size | 18,610 | 20,000 |

Field cost, with the stations', is 0.71, 0.73 and 0.75 of the baseline's on the stories, sites and fault sites. The goal of a half is far off.

Fault sites 308, 310 and 319 each have a class of about 140 queries with two or three bad refusals. No baseline was valid on the first two either. With three servers, 308 and 319 fail.

- On 308 the refusals come just over 3 s after a slow fault has ended, and at once. Most likely the measured delays are still the old ones, so no probe is tried.
- The others did not make up for blockers that left room. On slightly earlier code we switched off the planner's guesses at a fault's spread and end.
  Bad refusals on these 24 sites fell from 42 to 29, and invalid runs from two to one, for 2.6% more sensor cost.
