# A sensor stayed silent for good after its station began afresh

**Found by** seed 5101178 of the [search of false limits](searching-false-limits.md). A healed site refused every query.

**Cause.** A station that begins afresh keeps its sensors' silences, as reads that have had no reply. Only a read ends that, and a simulated sensor that takes its own samples is never read. So it needs a station with both simulated and real sensors.
The first guess, a silence that a partition had adopted, was wrong.

**Fix.** Only a sensor that the station reads keeps its silence in that way. The servers keep the others', as before.

**Test.** `TestSilentSensorThatTakesItsOwnSamplesIsHeardAgainAfterARival`.
