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
