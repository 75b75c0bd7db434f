# Making up at the last moment

**The problem.** After [making up went by the chance of an answer](making-up-for-late-sensors.md), unseen faulty sites still cost 0.98 of the baseline, and `tail` cost 19,100.
That entry concluded that most of what was left bought answers. We looked for a cheaper way to buy the same ones.

**The result.** These changes save 8% on faulty sites and 11% on `tail`, with the same share answered. **Both targets are still missed.**
All figures are from `bracket replay`, one run each. The baseline is the better `adaptive` of df31a54.

| | before | with these changes | with the calm-day changes of the same hour too | target |
| --- | --- | --- | --- | --- |
| outside faulty sites 721 to 736, one server, over the baseline | 0.98 | 0.90 | 0.89 | 0.78 |
| the dearest of those, and how many are over 1 | 1.45 | 1.07, three | 1.07, three | none over 1 |
| `tail`, full size, three servers | 19,099 | 16,909 | 16,612 | 12,000 |

## Where the cost went

We labelled every contact on outside sites 701 to 716, which were the tuning set. Cells are percent of the baseline's field cost on the faulty site.

| | faulty | the same sites without faults |
| --- | --- | --- |
| probes and copies that make up for a sum's blockers | 21.7 | 0.3 |
| pushes | 32.2 | 29.1 |
| other probes | 16 | 16 |
| vouches | 24.8 | 25.0 |
| follow-up vouches | 1.6 | 0.1 |
| bare exchanges | 4.2 | 3.2 |

Making up for counts and mins was under 0.2, so the old rule costs mins nothing. Two thirds of the making up was in about 100 rounds of each site's 36,000 queries, which left the others under 15% of the accuracy.
A fifth of it ended in a refusal. Over a quarter bought room that the blockers did not take in the end, and another 15% bought answers beside blockers that were likely to be heard in time.

**Wrong guess.** The earlier entry took a plan to be useful if its round was answered. Many such rounds would have been answered without it.

**What the baseline does better** is mostly to refuse. Faults raise its cost only 1.02 to 1.32 times. It answers half a point fewer queries on average, and up to 1.5 fewer, and had 54 bad refusals on these sites where we had none.

## What was changed

These are the 16 tuning sites and small `tail`, with one server. Each row includes those above it, and about 0.01 is noise.

| change | cost over that before |
| --- | --- |
| A forecast's outcome is its mean width and two standard deviations. It had been the widest that was merged into it, which among many narrow blockers was that of all being missing. | 0.974 |
| Each probe waits until twice its own round trip just fits. A round had waited only while its slowest member could, and not at all beside a silent sensor. Alone, this gave 0.940. | 0.928 |
| A silent station's chance of being heard falls with the length of its silence, and no room is bought for a blocker with no chance. | 0.928; `tail` from 0.95 to 0.91 |
| While the blockers do not fit the accuracy, even the room for their bands may wait. | 0.919 |
| Once one silent sensor has been given up, the others are no longer hoped to return together. | 0.909 |
| Just after a signal is missed, probes leave early enough for lost ones to be replaced twice. | Not measured alone. Never waiting then gave 0.928. |

The last row is a loss that we accepted. Without it, the dearest query of `TestOthersMakeUpForASpreadingFaultOnlyWhileThatMayGiveAnAnswer` took 150 probes, where the test allows 122.
It now takes 112 to 118 over four sets of seeds, and all the test's queries together take 380 where they took 505.

## The judgement

`judge.sh` compared 200 new sites with the last release, at a scale of 0.1 with three servers. They were outside sites 6001 to 6100, and our own seeds 2001 to 2100.
So these ratios include the earlier entry's gain, which was 0.94.

| sites | cost | answered, before and after | worst change, in points | bad refusals | not valid |
| --- | --- | --- | --- | --- | --- |
| 70 outside, faulty | 0.84 | 88.21%, 88.19% | -0.35 | 9 to 12 | 1 to 1 |
| 30 outside, hard | 0.85 | 85.04%, 85.02% | -0.22 | 21 to 25 | 1 to 1 |
| 70 of ours, faulty | 0.93 | 85.33%, 85.34% | -0.37 | 9 to 9 | 1 to 0 |
| 30 of ours, hard | 0.91 | 67.91%, 67.94% | -0.10 | 24 to 18 | 2 to 2 |
| all | 0.88 | 83.68%, 83.68% | -0.37 | 63 to 64 | 5 to 4 |

**This was the second run on those sites.** The first had 68 bad refusals and 6 runs that were not valid. Some of those came from a slowed sensor whose promise had lapsed, which was learned too late for a probe.
Such a sensor is now probed at once if its promise does not push. The second run had that fix, and some other work on the planner. The calm-day changes, and one more round trip of margin in the last row above, came after it.

Bad refusals still come in bursts. Site 6081 had 16, of which all that the report lists are one `min`. Our site 2028 had 8 at a server's return, where the release has from 0 to 12 as the delays are drawn.
The four calm stories did not move. `storm` cost 0.99 and `market` 0.94. `storm` and small `tail` each had two bad refusals where the release had none, and were valid.

## What failed

These were a few lines each, and are not in the history.

| idea | result |
| --- | --- |
| Letting all the room wait, also while vouches are awaited or the blockers fit as they are | Up to 0.5% cheaper, with 8 bad refusals for 2. |
| Waiting until 1.2 round trips are left, or preferring probes that can wait | Within the noise. |
| Sending any plan of under 60 probes at once | 1.5% dearer. Only those of about six go at once now. |
| Capping a sum's price at what a probe in each episode would cost | Nothing on the sites, and `tail` 4% dearer. |
| Not narrowing promises for blockers | Nothing on the sites, and `tail` 13% dearer. So pricing the accuracy that is left helps only a question that is asked many times a sample. |
| An answer worth 1,000 probes, and not 3,000 | At most 2% cheaper. It saves by refusing, so we left it. |
| Predicting a fault's spread from the share of new samples that are missing | The dearest query of the test above took 101 probes. But it would give up on a small cut whose sensors sample in turn, which another test demands an answer for. |
| Predicting it from the share of probes that were lost | No gain. The losses show too late. |
| A coordinator that waits for late sensors while two of the slowest batches fit | From 2% dearer to 8% cheaper on five sites with four partitions, and 2% cheaper on average. |

## The floor, and what is left

Without their faults, the tuning sites cost 0.74 of what the baseline costs with them. Making up beside blockers that really stay missing adds about 0.07, narrowed promises 0.02, and stations 0.025.
So about 0.85 is the floor unless calm days get cheaper or answers are given up.

On `tail`, each feeder is asked about so often that some query in nearly every sample needs nearly every sensor. Its stations still cost 6,500, which leaves 5,500 under the target for sensors that cost 3,600 on a calm day.

- Rounds across partitions and decisions still use the old rule. A coordinator would need each partition's offers by round trip.
- Follow-up vouches and requests for them add 2,500 a second to `tail`. We did not work on them, since they are under 3% on the sites.

## Together with the changes for calm days

The sites above had led to a fix, so 4a7535d1 was compared with 2807d74 on 200 others, in one replay each with three servers.

| sites | cost, over 2807d74's | bad refusals | not valid |
| --- | --- | --- | --- |
| outside sites 7001 to 7100, with faults | 0.82 | 18 to 14 | 2 to 2 |
| our faulty seeds 3001 to 3060 | 0.94 | 17 to 20 | 1 to 3 |
| our hard seeds 3061 to 3100 | 0.93 | 68 to 50 | 4 to 3 |
| all | 0.88 | 103 to 84 | 7 to 8 |

No reply was wrong. The share answered was level, and fell by at most 0.46 points on one site.
**One more run was not valid, so that limit is not met.** Seeds 3046, 3054, 3080 and 3092 became invalid, and 3072, 3073 and 3087 became valid. None has been traced.
