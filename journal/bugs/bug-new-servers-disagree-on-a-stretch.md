# One server knew of a reading outside the limits, and another did not

Found by the check of the operator's tools. A meter had read 150 against a limit of 100, and its station was away. Some servers gave [0, 150], and others [0, 100] and no for `max > 120`.

## A server that was away across an edit

**Cause.** Its evidence caught up before its inventory did. It dropped the frames of a list of sensors that it had yet to build, and a copy's readings of sensors that it lacked.
Only the station's next snapshot would have mended that.

**Fix.** A server that takes on a new layout asks the others for the readings that they have, and tells its own. It lets no earlier barrier pass, so each answer to the next brings them.
It takes them as soon as it holds them, since among five servers a barrier need not wait until they are stable.

**Test.** `TestServerThatWasAwayAcrossAnEditLearnsOfAReadingOutsideTheLimits`. It fails if either of the last two steps is left out.

**Cost.** A query that awaits its barrier just as the layout changes waits one more round trip between servers. The formats are unchanged.

Two other ways were thought through. Holding frames back until the inventory is there drops the frames of the old list instead. Copying afresh could take two of three servers out at once.

## The server that had stored it was the last to start

**Cause.** Only the founders of a generation told what they had stored. **Fix.** Every server does once it has caught up, unless its copy has shown the sensor to be back in range.

**Test.** `TestServerThatJoinsTellsOfTheExcursionsThatOnlyItHasStored`.

## The reading came after that exchange

A check of the core cut a server off during an edit, and let it return while the station could send but not hear. The meter then read 150.
That server answered `count(load > 120)` with [0, 0] after the others had given the reading, for as long as the station heard nothing.

**Cause.** It had missed the snapshot, and dropped every later frame whole. **Fix.** It now takes the readings outside the limits from a frame that is for its own list of sensors.
They only widen, so they need no order.

**Test.** `TestServerThatIsOutOfStepWithAStationTakesItsReadingOutsideTheLimits`.

**Cost.** That server keeps the stretch until it is in step and has had a value in range.

**Since then.** The file, and the exchange between servers, have been replaced by [the log](../servers/logging-breaches.md).
