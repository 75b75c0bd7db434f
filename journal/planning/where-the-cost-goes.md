# Where the cost goes

Figures are cost per second from `bracket replay`, one run each. We tuned on seeds 1 and 2, often on one quantity alone, and judged on
seeds 11 to 13. "Small" workloads have 10,000 sensors. Ideas that lost were a few lines each, and are in the history only where a commit is named.

## The problem

`day` missed its aims, and `water` and `datacentre` barely beat their baselines. Tuning constants had stopped paying, so we first
labelled every contact with its cause. Seed 1:

| | pushes | probes of a sensor with no promise | other probes | renewals | hindsight |
| --- | --- | --- | --- | --- | --- |
| `day`, load | 2,213 | 175 | 181 | 75 | 507 |
| `day`, temperature | 145 | 69 | 251 | 0 | 140 |
| `day`, voltage | 58 | 84 | 99 | 0 | 38 |
| recordings, load | 5,742 | 96 | 414 | 187 | 3,304 |
| recordings, temperature | 1,187 | 131 | 886 | 0 | 682 |
| `adhoc`, temperature | 16,818 | 24 | 16,359 | 0 | |
| `datacentre`, power | 1,732 | 585 | 1,486 | 597 | |

Two rows stood out. On `datacentre`, 1,308 went on standing sums whose own promises were too wide. And the recordings' pushes were many,
for signals with so few levels.

## Sums that pushed each other out

We expected overlapping sums to be fighting over the price, and meant to give each sensor one lean. A trace of one tenant's sum showed a
steady price, while the width that its sensors held grew to five times the accuracy. They never saw that price. A station's sensors shared
one list of 48 demands, and a station of 1,000 sensors has members of up to 200 tenants. A sensor whose sum had given way was probed, took
another wide band, and was probed again in the next sample.

Each 16 sensors now have a list of 64 (`fbdb563`). `datacentre` fell from 5,018 to 3,178 on seed 1, and from 3,640 to 2,960 on seed 11,
where the best baseline costs 3,757. Those 1,308 became 115 and the renewals 34, so one lean for each sensor has little left to win, and we did not build it.
The policy's share of the CPU on `day`, `adhoc` and 50,000 selectors did not rise.

## Patterns

Printing the recordings beside their promises showed that the meters that dither do so in a rhythm: up and down in turn, or a spike every
few samples. They pushed at every switch, or paid for a band around both levels. A promise may be a schedule, so it now can say at which
level each of the next 31 samples will be. Load of the recordings, seed 1, from 6,388:

| how the levels are foretold | cost |
| --- | --- |
| the two commonest levels; the best of contexts of 1 to 4 samples, recent ones weighing more | 5,142 |
| the two latest levels, recent samples weighing more; contexts of 2, 3, 4 and 5 samples | 5,151, 5,141, 5,195, 5,218 |
| the two latest levels, contexts of 2, plain counts (kept) | 5,181 |

All sensors together fell from 8,900 and 8,992 to 7,678 and 7,812 on seeds 11 and 12. Our estimate beforehand was four times that, because it chose for
each sensor in hindsight and held the price fixed. At first any signal got a pattern if it looked a hair better than a point, and `tail` cost 2.7% more.
A pattern must now be right at least half the time, and `tail` is as before.

The price is a change of the field link. We made the pattern narrow a band that is true without it. So a server that drops the field is
still right, and only the link to the field needed a new version. A new server ran with the previous field process, and the other way
round both sides said which to upgrade.

## Drift that is too weak to see

A change in the timing of the first probes nearly doubled the cost of small `wind`'s bearings, 60 to 110. Their bands ended a degree or two away,
where width was almost free, because the profile took a signal with no clear trend to have none. Wandering out of a band takes the square of
its width and drifting out only its width, so for wide bands the profile was far too hopeful. Sensor cost:

| | `day` 11, 12, 13 | recordings 13 | `water` | `wind` | `datacentre` | `adhoc` |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3,164, 3,363, 3,537 | 8,204 | 4,750 | 10,459 | 2,961 | 36,016 |
| the drift's exits added to the rest (`1f5d210`) | 3,131, 3,308, 3,523 | 7,843 | 4,635 | 10,418 | 3,092 | 36,570 |
| as a floor under them (kept) | 3,142, 3,331, 3,530 | 7,906 | 4,591 | 10,444 | 2,966 | 36,003 |

We chose between the two after seeing these seeds, so we also ran the recordings' seed 12: 7,994 to 7,702. `tail` moved by +2.5, +6.1, -2.2 and -3.1%
on four seeds. Minima pay for it, since their floors get looser: 5% on `day`'s voltage and 12% on `water`'s pressure.

## What did not pay

| idea | result |
| --- | --- |
| No lease for a sum that has only just been asked | `day` 3,349 to 3,393 |
| Leaving lapsed sensors out of what probes are thought to cost | `day` load 2,616 and 2,631 to 2,631 and 2,622 |
| Filling more of the accuracy | pushes fall and probes rise: `day` load 2,616 to between 2,614 and 2,643, the recordings' 6,388 to 6,512 and more |
| A weak trend that leaves out jumps | idealised load 2.5% less on `day`, 10% more on the recordings |
| The trend of a whole sum, given to its members in the acknowledgement | idealised load 2,169 to 2,093, which is 1% of the field cost |
| A first guess of the noise from the declared rate | `day` temperature 465 to 616 and more |
| Thresholds priced at 0.7 or 1.4 times | `adhoc` temperature 33,180 to 34,253 or 33,261 |
| A drift at each end of a count's band only | the recordings' temperature 8% less, but nothing on small `water` or `wind` |

For `adhoc` we also solved a model of a random walk among evenly spaced thresholds for the longest-lived band. In 15 settings that was
within 2% of our rule, or worse, eleven times, and 5 to 15% better only at the highest rate of questions. We left the rule alone.

## Vouches again

By the generator's odds, about 4% of `day`'s stations have neither a feeder nor a line that is asked about in every sample. The others have no declared rate, and
nearly all have a deadline of a second or less, so no sample can go without its vouch. That leaves at most 160 of the 3,990 to win, and the floor stands.

On `water` it does not. Levels are sampled every 5 s and the rest every 2 s, so every other level sample gets a vouch of its own, at the
cost of a level sensor: 6,319 of a field cost of 25,871. It could ride on the next vouch, a second later. That needs a new field in the
standing order, and makes questions about levels wait, so it is not built.
