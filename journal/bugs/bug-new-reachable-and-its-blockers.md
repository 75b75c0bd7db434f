# A reachable part left out a live sensor, and had no verdict on the limit

The first three of these were found on real processes.

## A group's part lacked a sensor that nobody named

One sensor was dead. Another, in a second partition, had told all that its deadband allowed. Such a sensor is left out of the reachable part.
Its partition knew of no other blocker, so it reported it in one list with every other sensor that has a deadband. The coordinator uses that list only when nothing else blocks.
A plain reply then lost its part. A group kept it, on the guess that the names had gone to other groups, and so could give the opposite verdict.

- **Only drop the part.** That is true, but a split site would then never have a part where a whole site has one.
- **Tell the partition that others block.** That takes a round trip, and is wrong once they recover.
- **Report the spent sensors in a list of their own.** This was chosen. The part is still dropped if some names are missing while the reply has room for them.

The checker had two gaps. It added up blockers and reachable sensors only for plain replies, and it skipped the comparison with the truth whenever they did not add up.
It now counts each group, and calls the old replies wrong.

## No verdict exactly on the limit

The part's sum had slack for rounding, so two running pumps were not known to be at most two. It is now worked out in decimals when only rounding is in the way, and each partition reports its share.
That takes a pass over the sensors, so it waits until none is awaited. Its cost on a large site has not been measured.

## A scaled average of one sensor

Scaling adds two to the count of roundings, and the doubt was divided by that count instead of by the sensors. Of sets of 1 to 20 sensors, only the first was refused.

## A check that had been loosened

The simulation demands that a healed site's refusal is held up only by boundaries between samples. That had been loosened twice, and is now restored.
Partitioned seed 100000003163 fails with the strict check at 37eaf630. It passed again for a while only because its timing had moved.

The first guess was that a sensor counts as spent when its probe left after the instant but got the sample before. A trace of every round showed another cause for this seed.
The query moves to a new instant about every 28 ms, and each time keeps its narrowest refusal so far.

| instant, after the query came | width | spent sensors | sensors still awaited |
| --- | --- | --- | --- |
| 1,556 ms, left at once | 14.5 | 5 | 3 |
| 1,577 ms, the last, gathered in full | 27.2 | 8 | 0 |

The first is narrower, so it is sent. It is true, but it names three sensors whose evidence was on its way when the round left that instant.

- **Send the last refusal.** The check would pass, and the caller would get twice the width.
- **Do not name the awaited sensors.** That hides the looseness.
- **Wait before leaving a narrowest instant.** Gathering took 45 to 270 ms here, which would be lost to the search for an answer.
- **Keep the narrowest round open beside the search,** and make the refusal from its last reports. This was chosen.
  The round is dealt no new targets, and closes once it has gathered and named its blockers. Whatever it still spends is added to its query's cost.

The first guess was a real fault too. After later changes moved the timing again, the same seed failed with two healthy sensors at their limits, and counted as spent.
A sensor is now spent only once its probe has asked for every sample that may count, which was already the rule for real devices. That moved field cost by 0.1% on 12 faulty sites, and added no bad refusal.
The seed passes again, but only a unit test shows the rule itself.
A scripted test shows the narrowest round too: the old coordinator names the awaited sensor there.

## Left over

A planner that moves a round of its own also keeps its narrowest refusal, and does not go on gathering for it. No seed has shown that.

A `min` whose lowest sensor has a deadband wider than the accuracy can be refused before the others have been probed. It then has no reachable part, even on a whole site.

The cause is in `chooseLowest`, which probes nothing above that sensor, since nothing there can narrow the refusal. We tried lifting that ceiling whenever a sensor is unreachable.
The scene had 60 fed meters, of which one was dead and the lowest had a deadband of 2. The accuracy was 1.

| deadband of the other 58 | probes now | probes with the ceiling lifted | reachable part with it lifted |
| --- | --- | --- | --- |
| 0 | 1 | 2 | 58 sensors |
| 0.1, 0.6 or 2 | 1 | 59 | none, and all 60 are named as blockers |

Each probed sensor with a deadband has told all it can, and so leaves the reachable part, which makes the next one the lowest. A site usually gives all its meters a deadband, so we did not keep this.
The real mend is to count such sensors in the reachable part, and to let that be as wide as their deadbands. It changes what `reachable` means for every aggregate and between partitions, and was not tried.
