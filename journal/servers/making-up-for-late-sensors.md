# Making up for late sensors

**The problem.** With 5% of the field slow or cut off, `tail` cost 2.9 times as much as `day`. A round treated every blocker as sure to be missing, and probed the other sensors to make room for it.
As late signals trickled in, each round passed through a state in which a probe of everyone would just do, and sent it. A plain caller's second and third tries did the same on a healthy field,
since their short deadlines make ordinary sensors look slow.

**The result.** A round now goes by the chance of an answer. That removed most of the cost of second tries, and 2 to 10% of the cost of faulty sites.
**Every target of cost was missed, `tail`'s by far.** Most of what is still spent on making up does buy answers, and the only rule that we found to save it refuses them.

All figures are from `bracket replay --servers 3`, one run each, unless stated. Any change draws other delays, which moves a small site by about 2%.

| full size | before | after | target | share answered, in points | bad refusals |
| --- | --- | --- | --- | --- | --- |
| `tail` | 21,998 | 19,118 | 12,000 | -0.15 | 0 to 1 |
| `failover` | 9,611 | 8,906 | 8,500 | -0.01 | 3 to 5 |
| `day` | 7,583 | 7,615 | | 0.00 | |
| `day` with `--plain` | 10,151, or 1.34 times | 8,061, or 1.06 times | 1.05 times | 0.00 | |

On 16 unseen faulty sites with one server, cost is 0.98 of the better `adaptive` of df31a54, from 0.79 to 1.31. Eight are over 1. The target was 0.78, with none over 1.

## What was built

- **One model of arrival,** in `prospect/arrival.go`. A delay is log-normal about its usual time, unless the link is in trouble. Then the message is lost half the time, and otherwise up to 100 times slower.
  Six tuned multiples of a round trip became quantiles of it, and it also gives a probe's copies and a plan's spares. Its own parameters were set by reasoning, and have not been fitted to real links.
  The allowances of the policy and of real devices, in `allowances.go`, are still plain multiples, and `evidence.Slack` is as it was.
- **A forecast** of the width that the blockers will take in the end. Slow sensors have their own luck. Silent ones may share a cause, and those of a silent station count as one.
- **A decision,** in `planner/makeup.go`. A round waits for slow sensors while two batches fit. Then it buys any room that adds 50 points to the chance of an answer, and a smaller gain if that is worth its cost.
  It never asks for more room than the old rule did.

## The judgement

`judge.sh` ran 200 sites that had not been tuned on, at a scale of 0.1. They were outside sites 5001 to 5100, and our own seeds 1021 to 1090 and 1161 to 1190.

| sites | cost, over that before | answered, before and after | worst change, in points | bad refusals | not valid |
| --- | --- | --- | --- | --- | --- |
| 70 outside, faulty | 0.90 | 87.83%, 87.81% | -0.47 | 12 to 7 | 1 to 1 |
| 30 outside, hard | 0.93 | 86.26%, 86.24% | -0.22 | 51 to 37 | 3 to 2 |
| 70 of ours, faulty | 0.98 | 85.84%, 85.84% | -0.28 | 15 to 18 | 0 to 0 |
| 30 of ours, hard | 0.98 | 71.01%, 71.01% | -0.19 | 58 to 69 | 4 to 5 |
| all | 0.94 | | -0.47 | 136 to 131 | 8 to 8 |

Bad refusals come in bursts, and single hard sites went from 21 to 1 and from 1 to 14. So these totals show no rise, but they do not prove a fall.
The later build also had about an hour of other changes, none of them meant to move cost. The count index and pausing steps came after it.

## Cost against answers

These are small `tail` and six faulty tuning sites. An answer's worth is in probes of every member, or in probes. The drafts also waited for silent sensors.

| rule | `tail`: cost | answered, in points | sites: cost | answered, in points | bad refusals, all seven |
| --- | --- | --- | --- | --- | --- |
| always make up | 1 | 0 | 1 | 0 | 0 |
| worth 3,000 probes, as kept (three of the sites) | 0.81 | -0.27 | 0.94 | -0.04 | 0 |
| worth 1,000 probes (the same three) | 0.80 | -0.16 | 0.94 | +0.01 | 2 |
| worth 2 of every member | 0.77 | -0.37 | 0.93 | -0.03 | 1 |
| worth 1, and likely answers are priced too | 0.73 | -0.30 | 0.94 | -0.01 | 2 |
| worth 0.3, and the same | 0.69 | -0.39 | 0.90 | -0.10 | 14 |
| the yardstick | 0.53 | -1.73 | 0.77 | -1.02 | 0 |

The yardstick makes up only while the checker would owe an answer. On full-size `tail` it costs 12,226, and answers 1.9 points fewer.
It loses over the half point that is allowed, and it refuses because it would be excused. It is kept as the commit "Try making up only while the yardstick owes an answer".
Its record of each sensor's last miss was not needed by the model, which reads the same from the last sample that was vouched for.

**The floor, as measured.** With no regard to excuses, small `tail` gets to about 0.77 before bad refusals appear, and to 0.69 with many. A price cannot tell an owed answer from another that costs as much.
Stations also cost 6,500 on full `tail` against 4,000 on `day`, for follow-up vouches and requests. With `day`'s sensor cost of 3,600, the target would leave under 2,000 for all making up, where 9,000 is spent.

## What failed

| idea | result |
| --- | --- |
| An answer's worth in proportion to its sensors alone | An average of 29 sensors was refused to save a few dozen probes. So the worth has a floor. |
| Waiting by the round trips in the inventory | A member whose link has slowed needs its probe at once. One hard site went from 5 bad refusals to as many as 17. The wait now goes by measured delays. |
| Waiting for silent sensors too | It saved 14% of the probes in a spreading cut, but the dearest query took 140 for 106, which `TestOthersMakeUpForASpreadingFaultOnlyWhileThatMayGiveAnAnswer` forbids. Four shorter waits failed too. Those dear plans mostly ended in refusals. |
| Waiting for all vouches while a fault may be spreading | Up to 3% cheaper, but 17 bad refusals for 10. With only 1.3 batches left, two hard sites had 26 for 8. |
| Buying more room than the old rule, before the trickle | 3% dearer, with no more answers. |
| Not asking a station about a slow sensor when news is unlikely | No clear saving, and one site answered 0.5 points fewer. Never asking saved 13% on `tail`, and lost a further 0.4 points. |
| Not narrowing promises for blockers, or only for those with no hope | 4 to 9% dearer on `tail`. |
| Narrowing them after later plans too, or to rounded widths | No gain. |
| Copies for the probes of slowed sensors, and waiting a whole deadline for a signal | 36 bad refusals for 23, on 25 hard sites. |

**Wrong guess.** That most of the making up was futile, since 96% of it is not owed. A trace of every plan on small `tail` showed that nearly three quarters of that cost was in rounds that were answered.

## A returning server

Each return of a server cost a second of 25,000 on `failover`. The new server had heard of no standing order, so it took a station's patience for zero.
It called the station silent 34 ms after asking, while that was still waiting for its signals, and made up for it. It now assumes the usual patience, and those seconds cost about 10,000 at most.

The rest of the miss is the blackout. Before it the run costs about 7,800 a second, in its ten seconds 15,100, and afterwards 9,100 with over three times the usual probes.
That seems to be the policy learning its prices again, which was not worked on.

## Plain callers when a centre is lost

This is the first row of [losing a centre](losing-a-centre.md). Its cost fell from 22,819 to 13,223. **Its refusals did not fall: they went from 1,021 to 1,112, and the run is still not valid.**
We had guessed that one cause lay behind both. But half of the refusals are mins, for which nothing can make up, and sums rose from 360 to 492, presumably because long shots are no longer bought.

A third try has about 83 ms at the planner. The first two went to silent servers, so no server knows of an earlier instant that it could speak of.
If a sample has just begun, a slow signal and its way through a majority take longer than that. The 8 refusals with `age_ms` rest on the earlier instant.

At a tenth of the size, giving plain callers the overtime that libraries get cut the refusals from 105 to 58. It was not kept: a plain caller takes no interim refusal, so its reply might be late, and replay cannot judge that.

## What is left

[A later entry](making-up-at-the-last-moment.md) replaces the wait described here. [Another](../planning/cost-while-sensors-are-slow.md) lowers the price of luck.

- A coordinator's rounds across partitions, decisions and mins still use the old rule.
- Follow-up vouches for slow sensors add 2,900 a second in `tail`'s first fault. Stations decide those.
- In a fault's first second, the forecast takes the sensors that have yet to be vouched for as sound. Many plans of that second end in a refusal.
