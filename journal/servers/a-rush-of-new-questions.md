# A rush of new questions

**The problem.** On `adhoc`, 300 counts a second ask about random thresholds within 200 ms. It cost 42,597 a second, which is 5.6 times `day`'s field cost and over ten times its sensor cost.
The target was half of that. A user had also seen a first `max` probe every sensor.

**The result.** `adhoc` now costs 38,591, or 0.91 of what it did. **The target was missed.** A model puts the floor at about 32,500, or 0.76, so we believe that half is out of reach under the present cost rules.

All figures are from `bracket replay`, one run each. Full-size runs have three servers.

## The floor

Thresholds lie 0.1 degrees apart, and each is asked of a given sensor in 36% of its samples. A temperature crosses one in 35% of its samples.
So a sensor pays about the same whether it keeps between two thresholds and pushes, or straddles one and is probed. Only the counts' slack saves anything, and in the bulk that is 10 to 96 sensors of the 160 beside each threshold.

We solved for the best band at each position between two thresholds, for random walks with the generator's spread of noise. The slack was then priced jointly over the three costs and the four accuracies.
The model knows each sensor's true noise and the true demand, and has no latency, spares or start. It covers fixed bands only, so it is an estimate and not a proof.

| temperatures' cost a second | |
| --- | --- |
| streaming those between the thresholds | 117,000 |
| every band between two neighbouring thresholds | 40,500 |
| the best bands, with no slack | 39,800 |
| the best bands, with the slack | 25,500 |
| the product before: the last minute, and the whole run | 30,400 and 35,400 |
| the product now, the same | 29,300 and 31,400 |

The rest of the workload costs 7,000. The steady state was therefore near the floor already, and the largest waste was in the first 20 s of the rush.

## What was changed

We tuned on two cuts of the workload that run in seconds. "Bulk" has the temperatures from 77 to 83 degrees at their full density, and "small" has a tenth of all temperatures. Cells are sensor cost over that before.

| change, each on top of the last | bulk | small |
| --- | --- | --- |
| The pace of new thresholds rests on the last 16, and not on at least 10 s. | 0.99 | 0.98 |
| A rush's thresholds have their rates counted from its start, and not over the calm before it. | 0.97 | 0.95 |
| Many first sightings in a row are trusted in full as news of more. | 0.95 | 0.95 |
| A threshold's price is averaged with its neighbours', if they are asked about as often. | 0.93 | 0.93 |
| A probe counts as 1.3 pushes, for its spares and copies. | 0.92 | 0.90 |
| A plan's spares stand in for its copies, while they keep the chance of falling short under 0.1%. | 0.90 | 0.86 |

At full size the first five gave 39,388, and the last 38,591. The first 10 s of the rush fell from 72,400 a second to 54,200, and bytes fell by 24%. The share answered did not move, and there was one bad refusal where there had been none.

The first three changes and the fifth moved small `day`, four stories and two sites by 1% at most. Probes for counts are under 1% of the cost of the sites, so there is little to win there.

| what did not pay | result |
| --- | --- |
| Averaging over 8 neighbours on each side, and not 4 | The same. |
| A probe as 1.7 pushes, or expecting twice the new thresholds | The same. |
| No spares | 6% cheaper on small and 5% dearer on bulk, with slightly fewer answers. |
| Copies only for probes with over a 3% chance of being late | 5% cheaper. We left it out, since a plan with no spare would then fail that often. |

**Wrong guess.** We expected the gain to lie in the shape of the bands. It lay in how quickly the policy believed what it saw.

## A first max

It did not probe every sensor in any replay, because [scouts](../planning/choosing-probes.md#minima) already work in stages. We changed nothing.
This is a first `max(temperature)` within 1 degree, over 4,800 sensors that nothing else has asked about. The floor is the sensors whose promises have lapsed, since only a contact can rule each of those out.

| asked at | deadline | probes | of which had no promise |
| --- | --- | --- | --- |
| 0.3 to 3 s | 1 s | 1 or 2 | 0 |
| 20 s | 1 s | 6 | 4 |
| 110 s | 1 s | 617 | 614 |
| 20 s | 200 ms | 971 | 2 |
| 110 s | 200 ms | 1,425 | 456 |

Within 200 ms, a slow sensor cannot wait for a scout or for the news of a lapse. We suppose that the user's query came before the sensors' first contacts, and was charged for them, but did not confirm that on real processes.

## What is left

- Only first sightings show a rush. A second rush over thresholds that are still remembered is learned slowly.
- The first second of a rush costs 160,000, since nearly every sensor needs a new band.
