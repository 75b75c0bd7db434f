# A retired sensor's broken rate came back

**Found by** reading, and kept as a known issue. A sensor with a broken rate was retired and added again while a server was away. That server brought the breach back.

**Cause.** The ledger remembers which edit ended a breach, but dropped that note along with the sensor.

**Fix.** It keeps the notes of the latest retired sensors whose rates were broken. No format changed.

**Tests.** `TestAbsentServerDoesNotBringBackTheRateOfARetiredSensor` and `TestOnlyTheLatestRetirementsAreRemembered`, which failed first.
`TestBreachLastsUntilItsRowIsMended` had demanded that the note be dropped. It now demands just that one note.

## The limit on those notes

At first only 10,000 notes were kept, by whole edits. The check of the admitted bugs retired 10,001 sensors at once on real processes, and all their rates came back.

It proposed to remember the newest forgotten version, and to ignore the rates in any older ledger. That would also ignore another sensor's true breach on the one disk that still had it, which trades a wide interval for a wrong one.
So the limit is gone. A note is smaller than the breach that it replaces, there is one for each sensor at most, and each takes both a broken rate and an edit. The rosters already keep every station that a site has had.

`TestAbsentServerBringsBackNoRateHoweverManyAreRetired` was the expected failure. `TestOnlyRetiredSensorsThatBrokeTheirRatesAreRemembered` replaces the test of the limit. An older server still drops notes, so they are safe only once all are upgraded.
