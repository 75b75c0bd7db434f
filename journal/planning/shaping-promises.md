# Shaping promises

All figures are sensor cost per second from `bracket replay`, one run each. "Small" is scale 0.2, where all 20 feeders
are asked about at 3%. We tuned on seeds 1 and 2 of `day`, on seed 1 of the others, and on small versions of our own
workloads. The ideas that lost were tried in a working copy and are not in the history.

## The problem

With recurring questions nearly all contacts are pushes, so the cost is set by which band each sensor holds. The best tuned
[baseline](baselines.md) costs 4,942 on `day`, 21,904 on the recordings and 54,451 on `adhoc`.

## Who chooses the band

The sensor knows its signal and the leader knows the demand. If the sensor chose from stored terms, those would be as old as
its last contact. If the leader chose, a probe would need a third message, which is a second contact. So both run one
function: the sensor when it is probed, and the leader when it acknowledges a push, from a profile that rides on the push.

## Sums

| step | what it gave |
| --- | --- |
| First version: a price on width, and bands by estimated exits | `day` 7,126, of which load 5,922. Worse than untuned `adaptive` (6,816). |
| Longer leases, and probing a wide slow sensor rather than 70 fast ones around it | Small load 1,576 to 955. |
| Solving for the price by bisection, with the two steps below | Small recordings load 5,893 to 3,579. The first solver stepped by the square of the error, and oscillated for ever on signals that step. |
| Bands that start narrow | `day` load 3,107 to 3,013. On the recordings it first lost (3,384 to 3,579), so it is used only where the exit curve is that of a random walk. |
| Probing once to narrow a stale promise | `day` load 3,106 to 3,013. |
| Off-centre bands around the levels that a signal returns to | Small recordings load 3,579 to 2,080. |
| Treating jumps apart, unrounded rates, and trusting replayed exits only beyond chance | At a fixed width, 34.1 to 31.4 a feeder, against 29.9 for a sensor that knows its true noise. No gain in the whole system until the next step. |
| Learning how much of the accuracy to hand out, from what probes cost | `day` load 2,974 to 2,843. |
| Handing out twice the accuracy before any profile is known | 2,798 to 2,680. The widest are probed again within seconds, with a history. Much of that falls in the warm-up. |
| Following trends | Nothing on `day`. Small `wind` 1,534 to 885 in all. |

The largest gain came from printing 45 rows of the recordings. Most are meters that dither between two levels, and a band
centred on either level is twice as wide as it needs to be. No estimator would have found that.

What lost:

| idea | result |
| --- | --- |
| Bands that shrink with age, faster if chosen on little evidence | Small load 851 without; 845 to 949 over 14 settings. |
| Leaving young profiles out of the price | 2,963 without, 2,988 and 3,054 with. |
| Renewing enough promises to clear any overflow | 2,958 without, 2,988 with. |

We guessed 2,200 for `day`'s load from the theory of random walks. That left out the changes of habit, the new questions,
and that the accuracy binds at the worst instant and not on average.

## Counts

Each end of a band is chosen by itself, against a price for each threshold. The price is what straddling has really cost:
the lesser of the sensor's own cost and that of the dearest probe in the plan, so slack goes to dear sensors with no rule
for it. Temperature costs about 530 on `day`, against 1,080 for the best baseline, and about 32,000 on `adhoc`, against
50,600. Half of the cost on `day` is thresholds that nobody has asked before. A higher expected rate of those only trades
probes for pushes: 534, 576 and 694 at a half, one and two times the observed rate.

## Mins

The first version cost 465 on voltage, twice `adaptive`'s 242. Two causes: a witness whose lease had run out lapsed, and a
short deadline then left time only for a batch of a hundred probes (285 to 248 with a longer lease); and after a sag, a
sensor's margin was so large that its floor sat right on the cut. We end level with the baselines, at about 240. They probe
every sensor during the warm-up, while we pay for each line when it is first asked about. Doing as they do would move that
cost out of the measured time without saving it, so we did not.

## Ending at no cost

Only a contact can end a promise, unless the ending was fixed in it. So a promise has a lease, after which leaving it is not
pushed. The signal then names the physical limits, which says no more than silence would. We did not let a promise fall back
to a second, wider band, because the signal would then carry a reading for free.

The lease is a trade-off with `storm`. Short leases gave 822 in its last 30 s, but on `day` a slow sensor's lapse, probe and
reply do not fit 200 ms. Leases of 300 samples for all but the wired gave 1,221. Long ones for slow sensors only gave 957.
The later changes to sums raised that to about 1,100, by bands that are probed although they are about to be left.

## Vouches

They are over half of `day`'s field cost and we could not cut them: 3,990 a second from 4,000 stations. Nearly every station
has a sensor in a sum or a min that is asked about in every sample, with no declared rate. We built vouching on demand,
standing orders that lapse, and every fifth sample under a declared rate. Those help `storm` (40 a second) and `lone`, but
not `day`. Making queries wait for a shared vouch would need deadlines over a second. So 6,000 would need a sensor cost of
2,000, which is below our cost for load alone.

On `water` we first lost to the baselines in station cost, 2,684 against 2,114, because cheap sensors that nobody asks about
had no promise, and a vouch costs as much as the cheapest sensor in it. Giving those a promise is a gain by the cost rule
only: the frames are the same.

## Under faults

`tail` first peaked at 6.9 times `day`'s mean. The fast sensors were making up for whichever slow ones were missing at each
instant. Making up only when the blockers' physical limits leave room gave 5.3. Also giving up on large favours while any
blocker might still be heard gave 3.9, but only 95.4% of one class was good. Limiting that to the first 700 ms of several
sensors going quiet gave 4.3 to 4.6, and valid runs on the seeds that we tuned on. On seed 11 it cost one class its 99%, in the
independent audit and in one of our own runs: a feeder whose cut sensors took 97% of the accuracy was due an answer. A cost
counts only in a valid run, so we took that rule out. Commit `2abddd1` has it.
