# Cost while sensors are slow

**The problem.** In the brief's test, 5% of the sensors slow to a round trip of 800 ms. Field cost went from 7,300 a second to 68,000 in the first second, and stayed at 32,900.
The slow spell is a sixth of a whole run's cost, and the first second's probes load the engines when they can least afford it.

**The floor** was put at about 24,000, by keeping the calm cost, the follow-up vouches for loads and voltages, the narrowed bands and all probes of 200 ms sums that were answered. The targets were 45,000 and 28,000, with no fall in the share answered.

## The result

| full size, five servers, no thefts | at the onset | while slow | answered |
| --- | --- | --- | --- |
| seed 36, unseen | 70,617 to 45,369 | 36,210 to 25,398 | 69.48% to 69.52% |
| seed 37, unseen | 63,959 to 46,043 | 34,238 to 24,008 | 70.01% to 69.73% |
| seed 22, before the last two adjustments | 67,976 to 38,664 | 32,905 to 22,160 | 72.51% to 72.39% |

**The slow spell's target is met. The onset's is missed by 1 to 2% on the unseen seeds, and one of them answered 0.3 points fewer.** Four fifths of that loss is in the first second.
These compare whole builds, so they include the other work of the same hours. With the study's thefts, and before those adjustments, seeds 23 and 27 cost 44,800 and 49,600 at the onset, and about 27,000 while slow. Both were valid.

These sites were replayed at a tenth of the size on three servers, once with the build before and once with this, and with the same luck for each signal. None had been tuned on. All runs were valid, with no bad refusal.

| sites | cost, over that before | answered, in points |
| --- | --- | --- |
| `tail`, two seeds | 0.86 and 0.87 | +0.14 and +0.42 |
| four outside sites with faults | 0.95 to 0.99 | -0.10 to +0.03 |
| six of ours with mild faults | 0.99 to 1.00 | 0.00 to +0.02 |
| `day`, `trip` and three calm sites | 0.99 to 1.00 | 0.00 |

## Where it went

Every probe, vouch and request was labelled with its cause and its round's outcome.

- **A third of the follow-up vouches spoke only for sensors that no question needed.** Most were temperatures, whose rate kept them far from every threshold.
- **At the onset, long deadlines bought room at once,** lest their probes be lost. The signals came a moment later.
- **At the onset, short deadlines bought room for the blockers so far.** A tenth of the members were still awaited, and one or two of those then went missing too.
- **Each station with a missing signal was asked about three times,** and had nothing to say.
- **Small chances were bought dearly.** An answer was worth 3,000 probes, so a rise from 90% to 95% justified a probe of every sensor.
- **Short counts were refused for want of half a degree.** Bands end exactly at busy thresholds, so a slow sensor's band crossed one as soon as it was widened by its rate.

## Each change by itself

These are at 0.3 of the size, on three servers, as the mean of two or four tuning seeds. Each signal's delay was drawn from its sensor and sample alone, so that builds meet the same luck.
Even so, about 700 at the onset, 300 while slow and 0.3 points are noise. The build before cost 23,100 and 12,200, and answered 70.9%.

| change | onset | slow | answered, in points |
| --- | --- | --- | --- |
| **An order lists the slow sensors that need no follow-up.** The policy knows which: nobody asks about them, or only counts do and their rate keeps them clear. | 0 | -700 to -1,300 | 0 |
| **A slow sensor's band ends a step short of a busy threshold,** and is renewed for that. | 0 | -150 | +0.8 |
| That, for values within 1.4 steps and not 2, and with renewals sooner | 0 | 0 | +0.3 |
| **A slow sensor is renewed only if its own band is in the way.** | 0 | -100, within the noise; those probes had been 2.5% of the cost | 0 |
| **A missed signal no longer hurries the probes,** and for a lucky answer they wait until one round trip is left, not two. | -4,300 | -900 | -0.2 |
| **Asking again about a signal that is long overdue is a long shot.** | -1,400 | 0 | 0 |
| **Sensors that await a vouch are expected to go missing like those before them.** | -1,500 | 0 | -0.15 |
| **An answer that would still be unlikely is worth 3% of the usual.** | -1,300; with the row above -4,100 | -300 | -0.1 |
| **An answer that rests on luck is worth a tenth.** | 0 | -2,000 | -0.5 |

That tenth became 15% after the sites were replayed. At full size this cost 700 and 1,500 more while slow, for 0.16 and 0.01 points. The last two rows save by answering less, at about 350 an answer. The clear bands gain more answers than that for nothing, so together they move answers from where they are dear to where they are cheap.
That gain needs counts over sensors with a rate. Sites without those lose a tenth of a point at most, as the sites above show, since few of their sums rest on such luck.

**An earlier rule is reversed.** [Making up](../servers/making-up-for-late-sensors.md) took no notice of whether a refusal would be excused. It still buys every likely answer at any cost, owed or not.
But the price of covering a small risk now depends on it: an answer rests on luck if the limits of the sensors that are far too slow exceed the accuracy.

## What failed

| idea | result |
| --- | --- |
| The lower price for every answer, owed or not | 6 bad refusals on one small `tail`, where there had been none. All were sums whose accuracy just held all their slow sensors. |
| A station that decides by itself, from the width of a band | The study's prototype. It saved 1% when judged, since a wide band often ends at a threshold. |
| Taking a missed signal to have slowed like the others | Nothing, for the second time. The first of them is heard only after 400 ms, and by then the short rounds have decided. |
| A follow-up for each slow sensor as soon as it is heard | 0.5 points more answers for 940 a second, or 190 each. |
| No follow-up until every slow sensor is due | 370 cheaper, for 0.3 points. |
| Narrowing the others' bands by 0.7 or 1.4 times as much, or after every plan | Within the noise. |
| Not sending the probes together that are nearly due | Within the noise. |
| Letting probes leave early when over an eighth of the signals are missing | No more answers in a spreading cut. |
| Expecting probes to be lost as often as signals | The dearest query in a spreading cut took a fifth fewer probes. But a small cut of sensors that sample in turn lost an answer that was owed. |

**A test was replaced.** `TestOthersMakeUpForASpreadingFaultOnlyWhileThatMayGiveAnAnswer` limited the dearest single query to 122 probes, and it now takes about 167.
A trace showed that overlapping queries share the same probes, and that hurrying them only changed which query paid. The test now limits the probes of the queries that are refused, which fell from 204 to 149, and has a tighter limit on all probes, which fell from 365 to 346.

## What is left

- **In the first second, 36 to 83 more of 3,000 queries are refused.** At the smaller size nearly all of those were 200 ms sums, which an early probe of most sensors would have saved by luck.
  So the onset's two targets pull against each other. A price of 10% for unlikely answers, and not 3%, brought none of them back. That points to the waiting and the fewer requests, which were not traced further.
- The follow-ups for loads and voltages cost about 5,500 a second. Each is needed by some query.
- Mins with 200 ms are nearly all refused while any of their sensors is slow, whatever is spent. They are over half of all refusals.
- A coordinator's rounds across partitions still make up whenever that could give an answer. They do gain from the spared follow-ups and the clear bands.
- With an age of 5 s, site 9704 cost 1,900 to 2,155 before and 1,918 to 2,316 after, over four seeds. That is too noisy to show a change.
- All of this was measured in virtual time, where field cost is counted as on real processes.
