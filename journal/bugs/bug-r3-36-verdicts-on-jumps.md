# A station's verdict broke sound rates

The check of the feed and the sensor link found that a pause of 7 s broke sound rates with three servers, though not with one. The simulation of feeds found the same when a station restarted soon after a stop.

## Causes

Only the server that acknowledged a jump was consulted. After a pause that is often a spare, which has no earlier reading of the station's clock.

A jump also waited for that acknowledgement even if the stop was already proven. It was on disk meanwhile, and a restart made it real.

## Fix

A stop that any server has proved counts, and excuses a jump at once. If the acknowledging server cannot tell, the station pings those that can, and waits up to 2 s. The sensor stands at its limits for that long.

The tests are `TestVerdictWaitsForAServerThatKnewTheClock` and `TestJumpThatAProvenStopExplainsIsNotSaved`.

## What failed, and what remains

Comparing a read with all earlier ones made the second cause commoner, and seed 44 of `TestExactAgesKeepTheirOrderThroughRepeatedStops` met it.
We thought of giving each spare a reading when it greets the station. Drift makes that useless within hours.

A sound rate is still marked if no server that the station can hear ran through the stop. A lone server on the station's own machine is such a case, even if another station proves the stop to it.

## A lone server on the paused machine

That last case, `paused-server-breaks-its-own-stations-rates`, is now fixed. A lone server with a witness elsewhere tells the processes on its own machine how much time it has been proved to have lost.
They add that to the server's clock, which then proves the stop like any other's. The acknowledgement of a jump is quicker than the witness, so the verdict waits the same 2 s. A real jump is marked that much later there.
It is an addition to the field link, which an older station skips. The case and `TestVerdictWaitsForTheWitnessOfAServerOnThisMachine` were seen to fail first.

A restart across a stop still marks a sound rate, since no clock then spans both reads. So can a pause that a station shares with one server of several, which was only read from the code.

## A clock that stood at the very start of a sample

Seed 2065 of `TestLinkedSensorsStayTrueWhenTheClockStopsJustBeforeASample` marked a sound sensor. A linked device took a sample as its station's clock stopped, and the first frame after the stop bore that same reading.
So the servers dated the sample after the stop, 3.5 s too late. They voided it, but kept it as an anchor, and the first value after a restart then seemed a jump.

A stop now counts for the reading that shows it too. `TestClockMayHaveStoodAtTheReadingThatShowsItsStop` failed before, and the seed is named.

## Two forms that stay

`TestKnownBugStopAndARestartMarkASoundRate` shows a restart across a stop. No clock spans both reads, so an excuse would also hide each real jump at a restart.

`TestKnownBugStopBetweenSessionsMarksASoundRate` shows a device that stops between two sessions. It cannot tell that from a move to a station with another clock. The setup would have to name the clock, which changes the sensor link. That was not tried.
