# A query waits across an edit

## The problem

A reply speaks of one instant and one version of the inventory. A query that waits while the inventory changes can mix two versions.
[The first fix](bug-54-new-inventory-at-an-old-instant.md) had three special cases, and two more wrong replies got past them.

| what happened | why |
| --- | --- |
| A sensor was given a new `source`, and a sum that was never under 600 was answered as [100, 102]. | A waiter kept its instant if its ids, groups and weights were the same. The new device's reading was carried back to that instant by `max_rate`. |
| A reply used a sensor that [its `inventory_version` had out of service](bug-new-version-from-before-a-return.md). | A mark of service changes the store in place, and a round went on with the old inventory if the store was the same. |

## The rule

Any change to one of a query's sensors starts it again. No round outlives its inventory: every waiter goes back to its lane, and
one function there decides whether it keeps its instant. That compares whole rows, with Go's `==` on the struct and a loop over all labels.
So a new field is compared without anybody thinking of it, and one that cannot be compared does not compile. A test fails if the inventory gains another place to keep columns.

A server that skips a version knows nothing of it, and the next may have undone it. That counts as a change to every sensor.

| option | verdict |
| --- | --- |
| Also compare `Spec()`, and restart the rounds whose marks changed. | This mends both cases with a fourth and a fifth special case. `Spec()` leaves out the station, and whatever column comes next. It was not built. |
| Start every query again at every edit. | This is the simplest, but it would bring back [the refusals about an edited sensor's neighbours](bug-45-an-edit-refuses-its-neighbours.md), for the whole site. It was not built. |
| Keep a digest of each row in the catalog. | Every edit would hash every row, also with no query waiting. It was not built. |
| Compare whole rows, once for each set that has a waiter. | Chosen. |

## The search

The simulation's new inventories changed only costs and rates, "what leaves the truth as it is". That is why no seed had found this.
Seeds from 500,000,000 on, in each family, now edit every column. Whatever a station is told anew of a sensor connects it to another
device with other values, so a mixed reply is most likely false. The judge holds each reply to the truth of the version that it names,
at an instant when that version was in force, or one in which the question had the same rows.

| the same 180 seeds | seeds that fail | with a false interval | with a false version | answers | refusals |
| --- | --- | --- | --- | --- | --- |
| old rule | 50 | 30 | 31 | 22,069 | 21,630 |
| new rule | 0 | 0 | 0 | 22,013 | 21,490 |

So with about one edit a second, on sites of up to 30 sensors, the rule costs 0.25% of the answers. Some of those were wrong.
A query whose sensors have all gone is left to its fallback refusal, where after a change of labels alone its round used to finish.

**Not covered.** The simulated field cannot read a real device on demand, so a source is edited only on periodic sensors.
The order of reports is not checked for a sensor that has changed its station, since each station numbers its own. These seeds have no bad readings.

## What else the search found

The new rule passed 5,040 new seeds. Another 5,040, run after the rules for clocks had changed too, gave no false reply, and two needless refusals once all had healed.

The first left a healthy sensor unreachable for good. An edit carries a sensor's silence on, and a station that
has restarted meanwhile knows nothing of it, so it must be asked. Only the server with its link did that. Here that server had restarted too, and knew of no silence.
Any server that holds such a silence now asks for a vouch, once in 2 s. That changed nothing in the replays of `day`, `adhoc` and `tail`.

The second was in seed 3500020069. Ten seconds after the last edit, a round moves past a boundary. A device that is read every 100 ms then answers a probe for four samples,
and the round's sample is still known only by its band. The round takes it to have told all that it can, and refuses after 0.23 s of 2 s, where a later instant would probably do.
[The cause](../planning/rounds-across-partitions.md) was a row that crossed the probe, and is fixed.

## Wrong guesses

- Four of the first 150 seeds left a sensor silent for good, and we suspected the silence that an edit inherits. The fault was the simulation's.
  It had given a source to a sensor that takes its own samples. Its station then waited for a read, which no driver was making.
- The simulation's stand-in for the HTTP handler labelled the limits of one version with the number of another. The real handler does not.
