# Faults that begin and end

**The problem.** Faulty sites cost 0.99 of d92c87f0's on 13 tuning sites, and full `tail` 1.01. An outside study put two fifths of the faults' excess down to their starts and ends.

All figures are from `bracket replay --servers 3`, one run each, at a tenth of the size unless they say otherwise. Any change draws other delays, which moves one site by 2%, and now and then by 10%: a single plan can cost as much as streaming for a second.
We tuned on outside sites 9101 to 9124, and on `tail`'s seeds 11 to 13 and 41.

## The result

| unseen | d92c87f0 | now | cost | bytes | answered, in points | bad refusals | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| faulty sites 9301 to 9324, mean | | | 0.92 | 0.94 | +0.02, at worst -0.16 | 1 to 5 | 0.94 |
| the dearest of those | | | 0.98 | 0.99 | +0.02 | | 1.02 |
| full `tail`, seed 42 | 16,398 | 13,841 | 0.84 | 0.90 | +0.17 | 1 to 3 | 14,000 |
| `failover`, seeds 51 to 54 | 990 | 917 | 0.93 | 0.93 | -0.01 | 1 to 0 | 0.9, **missed** |
| `trip`, seeds 51 and 52 | 3,403 | 3,384 | 0.99 | 0.99 | 0.00 | 0 | 0.9, **missed** |
| sites 9301 to 9306 with no faults | | | 0.88 to 1.00 | 0.99 | 0.00 | 0 to 1 | |
| `day`, seeds 51 and 52 | 836 | 829 | 0.99 | 0.98 | 0.00 | 0 | |

Each of those runs was valid. The ratios include all else that has changed since d92c87f0. **Bad refusals may have risen.** Three of the five on the sites were sums that missed by under 3%, which is what one late probe with no copy or spare would do. On the tuning sites they went from 4 to between 1 and 9, by build.
The 9 included six for one sensor of site 9123, whose report took over 3 s where 1.1 s was usual. That run was not valid, and two other seeds were.

The same rows were taken again at the end of the round, on seeds that were new once more. Every run was valid, and none of ours had a bad refusal.

| unseen | d92c87f0 | now | cost | bytes | answered, in points | target |
| --- | --- | --- | --- | --- | --- | --- |
| faulty sites 9711 to 9734, mean | | | 0.940 | 0.96 | +0.11, at worst -0.08 | 0.94 |
| the dearest of those | | | 1.021 | | | 1.02 |
| full `tail`, seed 9735 | 16,244 | 14,056 | 0.87 | 0.90 | +0.20 | 14,000, **missed** |
| `failover`, seeds 9736 to 9739 | 983 | 881 | 0.90 | 0.93 | +0.01 | 0.9 |
| `trip`, seeds 9736 and 9737 | 3,455 | 3,454 | 1.00 | 0.99 | 0.00 | 0.9, **missed** |
| sites 9711 to 9716 with no faults | | | 0.98 to 1.00 | 1.00 | 0.00 | |
| a cold start's excess, on full `day` 9736 | 421,000 | 339,000 | 0.80 | 0.95 | 0.00 | 360,000 |

So the sites, `tail` and `failover` are all on their lines, and a seed decides which side.

## Site 7335

Its links slow to 758 ms, which is just prompt for a deadline of 1 s. One min over 193 of those sensors is asked ten times a second in a class of 175, so two bad refusals fail the run.

| | seeds that are not valid | cost on seeds 1 to 6 |
| --- | --- | --- |
| d92c87f0 | 4 and 12, of 12 | 6,250 |
| before the changes below | none, of 6 | |
| with them | 1 and 12, of 12 | 5,790 |
| a silent sensor is waited for until five times its lag; not kept | 1, of 6 | 5,810 |
| that, and a min also probes each late sensor; not kept | 6, of 6 | 6,050 |
| **a slow sensor is waited for to the deadline, and its return is told at once** | 1, of 6, in another class | |
| **that, and a late sample is vouched for before its promise ends** | none of 1 to 7 and 12, and one of 18 new seeds | 5,790 |

We first concluded that seed 1's signal took over 1.14 s, and so could never be in time. **That was wrong.** Tracing the signal itself showed 959 ms, in time for all six queries. There were three causes.

- **The round gave up early.** It allowed 2.2 times the longest prompt lag, which suits one signal. A min needs 193 in each sample. It now allows up to 3.3 times, for a sensor that is known to be slow. Quick ones are given up as before, so most refusals are no later.
- **The station kept the news for 200 ms**, to gather other returns. That was the rest of the 1.14 s, and is why waiting alone had failed. It now waits only while others are still silent.
- **The station threw evidence away.** A sensor's signal for one sample had come, and its follow-up vouch was not yet due. The next signal named a new promise, whose report was 2.6 s on its way. That ended the old promise, and nothing could vouch for it afterwards.
  Such a signal now waits for the vouch, which leaves at once. Linked sensors are left as they were.

Small `tail` cost 1.02 and 0.99 of what it had, on two seeds.

**The floor.** We cut the site down to that min, and ran 100 new seeds with the first two changes. Bad refusals fell from 37 to 17, but the seeds with two or more only from six to five.
In 15 of the 17, the signal reached its station after the reply had to leave. A probe that leaves once it is overdue is too late as well. Only a probe of every slowed sensor in every sample would help, so about one seed in twenty still fails.

## Where the cost went

Every probe and request was labelled with its cause and its round's outcome. On eight sites, making up for the blockers of sums took 28% of the field cost.

| of that, in percent of the field cost | |
| --- | --- |
| It bought an answer that needed it | 15 |
| The blockers were heard, or took far less room | 6 |
| The query was refused all the same | 7 |

On `tail`, copies of probes took 10%, and requests for vouches 7%. Over four fifths of those requests came from rounds that were then refused.

## Each change alone

| change | nine sites | small `tail` |
| --- | --- | --- |
| **No room for a blocker that was given up.** A tally hoped for a silent sensor a moment longer than the forecast did. The plan then took the rule for percentages, and bought all the room that the tally asked for. | 0.985 | 1.00 |
| **Long deadlines wait.** Just after a missed signal, probes left in time to be found lost twice, at a third of the deadline each. With 5 s, the dear ones left at once. A late probe now gets less patience. | 0.98 | 1.00 |
| **The end of a fault is seen across the site.** Once three sensors are back from one trouble, a round probes its blockers that have the same, if that is cheaper than making up for them. | | 0.94 |
| **Copies are weighed** against the chance that a late reply loses the answer. | | 0.97 |
| They count the overtime of a client library. | | 0.97 |
| **A station is asked about a slow sensor only while an answer has a chance** of 1%. | | 0.965 |
| It is not asked about a signal that its vouch has just waited for. | | 0.99 |
| Those four together, without the overtime | 0.98 | 0.87 |
| **Spares are weighed** once they cost over 30 probes. A spare for one sensor at its limits took a probe of every other. | 0.996, on 24 | 1.00 |
| **No making up for sensors near a boundary that exceed the accuracy by themselves.** After a blackout, rounds probed everyone for a refusal. Small `failover` cost 0.98, in a run that also had two trials which were dropped. | | |

Two silences have one cause if they can have begun at the same moment, and two slow links if their lags are within a factor of two. Without that test, a sensor that has long been dead would be counted on whenever another fault ended.

With no allowance at all for lost probes, the dearest query of `TestOthersMakeUpForASpreadingFaultOnlyWhileThatMayGiveAnAnswer` took 137 probes, where 122 are allowed, although all together took 337 for 505. So deadlines of up to 600 ms wait as they did.

## What failed

| idea | result |
| --- | --- |
| Seeing a fault's start across the site: a missed signal has slowed like the last few | Needless making up fell from 1.1% to 0.9% of the sites' cost, and `tail` did not move. Long deadlines now wait for the signals themselves, and short ones must decide before any has come. It is the commit "Try taking a missed signal to have slowed like the others". |
| Ending a sum's narrowed bands as soon as its blockers are gone | Fewer pushes and as many more probes on `tail`. It helped one site of nine. |
| Narrowing bands at the first squeeze, or never | 1.00 and 1.02 on nine sites. |
| No copies beside blockers | 0.92 on `tail`, but it does not guard an answer that one late reply would lose. |
| Counting the overtime in a late signal's chance too | 0.97 on `tail`, for 0.12 points fewer answers. It saves by refusing. |
| After a blackout, holding plans that have sensors with no clock, and not counting moves past a first frame | Nothing. |
| Moving those rounds to 100 ms after the snapshots | 0.99 on `failover`. The dear rounds are retries with too little time left to move. |

The study's price on lucky answers was not built, since an answer is owed whenever one is possible.

## Watches

The study had a round name the late sensors that it awaits, and stations follow up only those. It blamed the excess of site 4423 on a restart of stations.

**The restart was not the cause.** A frequent `avg(voltage)` begins at 28 s. A station could keep a watched signal for three quarters of the deadline, but the round took it for overdue at its usual time, here 190 ms.
So a dozen sound sensors became blockers, and thousands of probes made up for them. The restart only hid that, since no answer was possible while it lasted.

| applied to d92c87f0 | site 4423, three seeds | eight sites | small `tail` |
| --- | --- | --- | --- |
| the study's watches | 1.19 to 1.35 | 1.03 | 1.00 |
| a round also waits for as long as the station may hold | 1.03 to 1.17 | 0.99 | 1.00 |

**They were not adopted.** They take 85 off `tail`'s station cost of 716, and the two rules for requests above take 60 with no change to the field link.

## Floors

- **`failover`.** Its calm seconds cost about 790, which is 0.81 of d92c87f0's mean. A blackout adds about 2,600 for the pushes that are told again and 2,500 for snapshots and clocks, which makes 0.87. Probes in its first 100 ms are most of the rest.
- **`trip`** has no faults, and none of this touches it. At full size for 60 s it cost 47,605 for 47,356, and 1,076 kB a second for 1,082. Its earlier 0.90 was on real processes, where CPU is short, so that gain is not the policy's.
  Its floor is about 0.85, [below](#the-floor-of-trip).
- **Faulty sites.** About 10% of their cost still buys answers that need it, and 7% is spent in vain, partly because a refusal must be tight. Follow-up vouches for slow sensors are up to 2%.

The ends of stations' faults are not detected, which leaves under 1%. Rounds across partitions weigh neither copies nor hope, and their cost was not measured. None of this was run on real processes.

## The floor of `trip`

Its cost is ordinary probes and pushes. The changes to spares and boundaries gave 1.00 and 0.99. Four more trials, on seed 51, were not kept.

| | cost | kB a second |
| --- | --- | --- |
| as it is | 3,354 | 76 |
| no spares and no copies at all | 3,354 | 76 |
| every sensor pushes | 3,501 | 85 |
| a sum's price follows its probes five times as fast | 3,361 | 77 |
| it does not follow them | 3,374 | 77 |

A model took only the sums and averages, as they were really asked. Each sensor had the band that was best in hindsight for each 30 s, centred on its last reading.
It was contacted only in a sample that was asked about, and only if it had left its band or its width was dearer than a probe. Prices for each question and sample were solved until the cost met its dual bound.

| cost a second | flow | frequency | voltage | stations | all |
| --- | --- | --- | --- | --- | --- |
| seed 51: the product | 1,995 | 727 | 134 | 498 | 3,354 |
| the model | 1,664 | 761 | 74 | 416 vouches | |
| the lower of each | | | | | 0.86 |
| seed 9736: the product | 2,388 | 443 | 238 | 426 | 3,495 |
| the model | 2,031 | 608 | 150 | 343 vouches | |
| the lower of each | | | | | 0.85 |

The product beats the model on frequency, so this is an estimate and no proof. But it has no latency, knows the future, and pays nothing for mins and counts, which cost the product 3%. The target of 0.9 would need nearly all of that hindsight.
