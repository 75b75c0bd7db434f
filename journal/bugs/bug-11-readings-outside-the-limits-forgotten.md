# Readings outside the limits were forgotten

**Found by** the checks of the record of requests, of the evidence, of the clients and of a shift's work, each by another way in.

**How it showed.** A meter with a `max` of 100 had read 150 for seconds, and replies said so. Then `count(> 120)` was `[0, 0]`:
in a refusal that had no round, just after an edit of another sensor of its station, and after a restart with the station's link down.

**Cause.** The stretched limits were ordinary evidence. They lived only in the store, and went with the rest: `AtLimits` saw only the
inventory, `Succeed` copied only unchanged stations, a copy left out stations that were out of step, and a generation began empty.

**Fix.** An *excursion* is a sensor's id, its source and the reading. It is kept apart from other evidence.

- `AtLimits` requires the node's list of them, so no caller can forget it. It corrects the declared aggregate by the stretched
  sensors alone, because a server that sheds has no time for a pass over the set. A `min` or `max` may so be looser than need be.
- They pass to the next inventory and the next generation, come with the last part of a copy, and each founder tells its own.
  New limits that leave out all that a sensor was known to be make one too.
- Each server keeps them in `out-of-range.json`, written away from the engine.
- A bad reading used to end the stretch, and no longer does: a dead meter says nothing about its limits.
- The refusal of a `sampled_after` that cannot be met now counts the unreachable, and has its lists.

**What the first fix missed.** The check of the fixes broke it in three ways. A server that had been away kept its own older excursion, 110, in place of the
others' 150. A station's word that a sensor was healthy ended an excursion, although a new station says that of a dead meter too. And a displaced copy's
health took the stretch back to its older reading. All came from guessing which of two claims was later. Now they only ever widen, and only a value
narrows the limits. A sensor that is stretched although its station finds nothing wrong is probed for one.

The check of the core then found the same mistake in the station. It forgot an excursion at the next bad reading, so one that fell in an outage of its
link was never told. It too now keeps it until a value, which `TestStationKeepsAnUnsentExcursionThroughBadReadings` shows.

**Tests.** `TestOnlyAValueNarrowsAStretch`, `TestRememberedExcursionIsCheckedAlthoughNobodyAsks`, `TestAtLimitsHoldsReadingsOutsideThem`, `TestUnbegunRefusalHoldsAReadingOutsideTheLimits`, the three in
`internal/lab/sim/chaos/excursions_test.go`, and `TestReadingOutsideTheLimitsOutlastsARestartWithNoField`.

**Cost.** Batches and copies between servers have one more field. A server that was away may bring back an excursion that has ended,
which only widens, until the sensor is next heard.

**An ended one that comes back.** `known/ended-stretch-comes-back.case` shows that cost on real processes. A server is away while the meter returns into range and then fails.
It then tells the others of its old reading, and all stand at [0, 150] and name the meter until it gives a value. That is true, but not the tightest.
Dropping a told reading on the word of a server that has none was the first fix's mistake, above, and lost real ones. It would be safe only if that server has seen a value since,
and has missed no frame after it. Copies would have to say so, which changes the peers' format, and a slip there gives wrong answers. It was not built.

**One batch holds them all.** That cannot pass a message's limit of 1,800 MiB. A sensor has at most two, each its id, its source and under 20 bytes more. With 200 MiB of inventory and a million sensors
that is under 450 MiB, and a beat takes no further entry after a large one.

**What is left, and why.** A reading is lost if no server has stored it when the last one dies, and its station then stays away or restarts.
Storing takes 20 ms, or up to a second just after a slow write, and never happens on a full disk. The restarted servers are then in exactly the state of servers
that never heard the meter, whose limits an answer may rest on. So only what happens before the crash could help:

- *Not acknowledging until it is stored* changes no reply. The station keeps the reading, and tells it in every snapshot, whether or not it was acknowledged.
  Acknowledgements are cumulative, so a full disk would also stop all else that the station has to say.
- *Not replying until it is stored* makes every answer about the sensor wait for a disk, which a full or hung one would do for ever. With a time limit it
  only narrows the window.
- *Distrusting all limits after a crash* would leave no unreachable sensor at its limits, which promise 5 demands.

Nor can any server know of a reading before its report arrives. For that moment, a reply that rests on the limits misses it, as 94 did in one check of a record.

**Not taken.** Keeping the list in the catalog would have spared the argument, but the simulation's servers share one catalog.

**Since then.** The file, and the exchange between servers, have been replaced by [the log](../servers/logging-breaches.md).
