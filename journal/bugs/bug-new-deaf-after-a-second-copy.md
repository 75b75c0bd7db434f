# A station of on-demand meters was deaf after a second copy and an edit

**Found by** the check of the core.

**How it showed.** A second copy had the station while one of its meters was edited. Once that copy ended, all queries about the other meters were refused, although they answered every read.

**Cause.** The station kept what it knew of its unchanged sensors, with the numbers of their last reports. Its driver began them anew and numbered from 1, so each read was dropped as outdated.
Only a station that had taken a periodic reading began anew itself.

**Fix.** So does any station whose driver is about to.

**Test.** `TestOnDemandSensorIsHeardAfterItsStationWasDisplacedAndEdited`.
