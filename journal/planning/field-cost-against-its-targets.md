# Field cost against its targets

This entry gathers the work on field cost since 2807d74. **No target of cost was met with any margin.** `failover` meets its own in two runs of three, and plain callers miss theirs by half a percent.
The condition that outranks the targets is that refusing must not rise. [That was judged on 200 faulty sites](../bugs/bug-new-bursts-of-bad-refusals.md#the-judgement), where bad refusals and invalid runs both fell by over half.

The figures are from `bracket replay`, as of the commit "Wait for a slow signal until it is no longer expected". The named workloads are at full size and seed 1, with three servers.
The sites are outside sites 8201 to 8212, which had not been used before, at a scale of 0.1 with one server. Their baseline is the cheaper of the two settings of `adaptive` at df31a54, and ratios are geometric means.

| measure | 2807d74 | now | target | floor |
| --- | --- | --- | --- | --- |
| `tail` | 21,100 | 16,411 | 12,000 | Not measured for the same answers. Refusing 1.9 points more gave 12,226. |
| `failover`, with three seeds of the delays | 9,570 | 8,736, 8,464 and 8,114 | 8,500 | about 7,400, its cost before the blackout |
| `day` | 7,480 | 7,302 | 7,000 | 6,700, with today's bands and no probe at all |
| sites with faults, over the baseline | 1.0 to 1.5, on other sites | 0.89, and at most 0.98 | 0.78, and none over 1 | about 0.85, estimated |
| calm sites, over the baseline | 0.75, on other sites | 0.79 | 0.68 | Not measured. Better bands might give 0.77. |
| `day` with `--plain`, over the Go client | 1.39, in real time | 1.055 | 1.05 | Not measured. Free second tries would give 1. |
| `adhoc` | 42,597 | 38,610 | half | about 32,500, by a model |

Every named run and every calm site was valid. One of the twelve faulty sites was not, so its cost is only a guide. The baseline was not valid on two calm sites and three faulty ones. The stories were not run again.
A set of twelve sites moves a ratio by a few hundredths: another set of calm ones went from 0.80 to 0.77, and on another faulty set three sites were over 1.

## Faults

[Going by the chance of an answer](../servers/making-up-for-late-sensors.md) took `tail` to 19,100, and [making up at the last moment](../servers/making-up-at-the-last-moment.md) took it to 16,900. Those entries list what failed, and the curve of cost against answers.

| `tail`, a second | sensors | stations | vouches sent | bare exchanges |
| --- | --- | --- | --- | --- |
| 30 to 60 s, when sensors are slow | 18,200 | 10,800 | 5,650 | 2,360 |
| 60 to 80 s, when sensors or stations are cut | 8,730 | 4,920 | 3,950 | 830 |
| 80 to 120 s | 4,160 | 4,180 | 3,910 | 230 |

The slow half minute makes four fifths of the excess over `day`. Even if its sensors cost no more than on a calm day, `tail` would cost 11,400. So the target leaves almost nothing for making up.
The extra vouches and exchanges of that time add 2,300 to the mean, and are the largest part that has hardly been worked on. Never asking about a slow sensor saved 13% and lost answers.

Without their faults, the twelve sites cost 0.73 of what the baseline costs with them. [Making up for sensors that really stay missing](../servers/making-up-at-the-last-moment.md#the-floor-and-what-is-left) adds about 0.11, which gives the floor above.

`failover` gained from [a returning server's patience](../servers/making-up-for-late-sensors.md#a-returning-server) and from [prices that allow for inherited bands](prices-that-hear-of-probes.md#leases).
The 8,170 reported there was one of the luckier runs. Nearly all the spread is in the ten seconds of the blackout, which cost from 13,400 to 18,100. We did not trace what decides that.

## Calm days

[Prices that hear of probes](prices-that-hear-of-probes.md) and [waiting again](waiting-again.md) gained 3.6% together on the sites, and longer leases gained 3.8% on `day`.
[A search for better bands](how-good-the-bands-are.md) found at most 3.5% of the pushes, and [vouches are at their floor](fewer-vouches.md) on `day`.

We labelled every probe of `day`.

| cause | cost a second |
| --- | --- |
| vouches, and 12 bare exchanges | 4,003 |
| pushes for sums | 2,314 |
| pushes for counts | 302 |
| pushes for mins | 95 |
| queries' probes of sensors that push | 335 |
| queries' probes of sensors whose lease or promise has ended | 170 |
| contacts to change a band, with no query waiting | 80 |
| checks of the clock, which three servers do not need | 0 |

The target needs half of all the probes to go, with no more pushes. On the two feeders that were probed most, they came when a new question began. We tried four more rules for leases, of one line each, and kept none.

| rule | `day` |
| --- | --- |
| as it is | 7,302 |
| The shortest lease is 1,000 samples, and not 60. | 7,257 |
| A sensor pushes if it is asked about in 2% of its samples, and not 60%. | 7,338 |
| A short deadline gives its long lease at the first asking. | 7,262 |
| Every sensor always pushes. | 7,163 |

The first three are within the noise of about half a percent. The last gains 1.9%, but a site that nobody asks would then pay for ever.

On the twelve calm sites, stations are 37% of field cost, and bare exchanges are 1.7 points of that, with the checks of the clock among them. Sensor cost is 0.69 of the baseline's, and 31% of the contacts are probes.
The target would need about a fifth off the sensors. No single change has given over 2%.

## Second tries

[Going by the chance of an answer](../servers/making-up-for-late-sensors.md) removed most of their cost. Plain callers now cost 7,701 on `day`, with 512 probes a second for the Go client's 226.
Three quarters of the excess is for sums, and the rest is for mins. Stations cost the same. This is replay, and `bench --plain` was not run again.

## New questions

[A rush of new questions](../servers/a-rush-of-new-questions.md) has the six changes, what failed, and the model of the floor. It also shows that a first `max` with a deadline of 1 s probes hardly more than it must.
