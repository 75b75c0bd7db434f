# A short stop left a silent fed sensor too narrow

**Found by** seed 8830136 of `TestFedSensorsStayTrueWhateverFeedersAndStationsDo`. A station's clock stood still for 95 ms, and it then sampled a value at the very end of its heartbeat.
The sensor fell silent, and its interval missed the truth by 4 ms of its rate.

**Cause.** A step allows for a value that is a heartbeat old. A stop can make it older, but one of up to 100 ms voids no sample, since noise looks the same.

**Fix.** The interval that the rate carries on from is widened by the rate over that excess. Voiding the sample would have blinded sound sensors beside a busy server.

**Test.** That seed failed before, and is now named.

**Cost.** Four searches of 400 new seeds each gave the same numbers of answers before and after.

## A stop after the last sample

A reader of that fix suspected that it ran only as a sample was recorded. `TestSilentFedSensorAllowsForAShortStopAfterItsLastSample` showed it: a stop of 90 ms left the interval 80 ms of its rate too narrow.

The special case is gone. A fed sensor's step now always allows for the 100 ms that void no sample. With the defaults and a period of 1 s, a silent one widens 2% faster.
