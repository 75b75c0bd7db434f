# Where the eighth release stands

This entry sets each target of the work since 2807d74 beside what was measured. The features are built. Most targets of cost and speed, and the largest sizes, were missed.

## The targets

| work | target | measured |
| --- | --- | --- |
| Wrong answers | None is known, unless a real attempt has failed. | All that were known of 2807d74 are closed, but for stated assumptions. **Two are open in the new Sparkplug driver,** after [three attempts](../field/a-birth-or-its-copy.md). A sample's age [can be too low](../bugs/bug-ages-and-a-stretched-heartbeat.md) after a stopped clock. |
| Field cost | `day` 7,000; `tail` 12,000; `failover` 8,500 | **Missed:** 7,302 and 16,411. `failover` met its target in two runs of three. [Each row has its attempts](../planning/field-cost-against-its-targets.md). |
| | 0.68 of the baseline when calm, and 0.78 with faults | **Missed:** 0.79 and 0.89. |
| | No more refusing, over 200 faulty sites | Bad refusals fell from 103 to 38, and invalid runs from 7 to 3. We traced faults on those sites. On 60 others, they fell from 41 to 27, and from 3 to 1. One site answered 0.501 points fewer, where 0.5 was allowed. |
| The engine | Seven measures | Only 60,000 recurring queries a second was met. **`trip` is not valid.** [Each has its figure](the-eighth-release-measured.md#the-engines-targets). |
| Partitions | A million sensors on one machine, valid three times in three | Met when the default was switched. At the end it was two in three, and the third run had lost cores to its host. |
| | Five and ten million on nine servers; 2.5 times the size on three | **Missed.** [One million was valid](centres-and-partitions-on-real-machines.md#are-five-million-sensors-valid-with-better-placement), two million had 2 late replies, and five million had 907. The rest was not tried. |
| Real networks | Losing a centre is valid, with at most 50 extra refusals through a library. | Met at 10 ms on 20 machines, with 20 extra. A plain caller was valid too, given eight cores. |
| | 250 kB/s with 1,200 links | Met in calm runs: 236 on real processes, and 198 in replay. Runs with faults carried 430 to 630. |
| | Valid on 1,000 machines | **Missed,** twice by one reply. It was valid three times in three on 256 machines. |
| Real sensors | 10,000 devices over the sensor link are valid, and none is wrong or late with 5% loss. | [Met](../field/a-whole-site-of-devices.md), in three runs each. With that loss, too many queries are refused for a valid run. |
| | Field cost at most 1.15 times that of simulated sensors | **Missed:** 1.16. |
| New questions | `topk` within 3 times a `max`, and a quantile within twice a count | Met in the mean, at 1.2 and 1.4 to 1.5. One or two sites of twelve were over. They take two to three times as long to plan as a `max`. |
| Operation | A valid rolling upgrade, and a newcomer who needs no help | Met. The newcomer was a model that had read only the manual. The upgrade was not valid on two shared cores. |

## The last check

These ran on 9d10c80d, or on a commit that differs only in its documents. Only the Sparkplug driver has changed since.

| check | result |
| --- | --- |
| An independent record of six sites under faults, with partitions, fed and linked sensors, and the new questions | None of 122,066 replies broke a promise. It did not judge lateness or needless refusals. |
| An independent attack on the latest changes | It found two wrong answers and an outage, all in Sparkplug births. The two were fixed, and their cases now hold. The fix showed a narrower one, which is open, as is the outage. Nobody has attacked that fix. |
| The field simulation, on 6,084 new seeds | No reply was wrong. In seed 1031000200, a lost sensor went on widening by its rate when it should have stood at its limits. Its server had probably lost its majority meanwhile. 2e37d078 does the same. |
| The cases of earlier bugs | 209 of 214 held, and one more did when it was run alone. Three show known issues. `sample-in-hand-is-too-slow` fails by chance, as it does on 2807d74. |
| Disks, backups and exports of 2807d74, bd47c2e and df31a54, and the clients of 2807d74 | All held, as did a site of 400,000 sensors that was divided at its upgrade. |
| A rolling upgrade under load | It was valid, with a reply to each of 90,038 queries. |
| The README on a fresh clone, and `bench` at full size from the unpacked package, after the Sparkplug fix | The run was valid, at a field cost of 6,596. The package's install scripts were not run. |

[The other simulations](new-seeds-after-the-last-fixes.md) ran a few commits earlier. The standing questions passed 5,000 new seeds, and the feeding simulation did not quite.

The independent checker excuses one thing that promise 5 does not. While a reading outside the limits is not yet held by a majority, a reply has no bounds and does not name the sensor.

## What we would do differently

- We should have run deep searches after each change. The last ones found four wrong answers that the default seeds, and several independent checks, had missed.
- Two rules in a row for Sparkplug births were broken within minutes by someone who had not written them. The protocol gives little with which to tell a copy from news, and both leaned on the node's clock.
- A real loss of power showed that the record of replies was never synced. Killing processes could not have shown that.
