# An edit blinded a meter that is read when asked

**Who found it.** The check of the connectors.

**How it showed.** After a point was added to such a meter, its other points were unreachable for the rest of their period.

**The cause.** `sensor.Serve` repeated a request's readings only if all its sensors had one, and otherwise put the read off until the last period ended.

**The fix.** Each reading that stands is repeated. The others are read as soon as any of them may be, and a sensor whose reading still stands takes no part in that reply.

**What it costs.** The new point is out of step with the old ones. While both are asked for without a pause, the meter gets two requests in a period.

The same check found that a Modbus heartbeat makes such a read wait for two beats. Nothing else can show that the meter lives, so the wait stays. The manual now says so, and `bracket check` gives its length.

**The tests.** `TestPointThatIsAddedToAWhenAskedMeterIsReadAndItsNeighboursReadingStands` and `TestCheckGivesTheWaitForAHeartbeatOnlyIfQueriesMeetIt`.
