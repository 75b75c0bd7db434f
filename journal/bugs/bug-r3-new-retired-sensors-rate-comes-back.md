# A retired sensor's broken rate came back

**Found by** reading, and kept as a known issue. A sensor with a broken rate was retired and added again while a server was away. That server brought the breach back.

**Cause.** The ledger remembers which edit ended a breach, but dropped that note along with the sensor.

**Fix.** It keeps the notes of the latest retired sensors whose rates were broken. No format changed.

**Tests.** `TestAbsentServerDoesNotBringBackTheRateOfARetiredSensor` and `TestOnlyTheLatestRetirementsAreRemembered`, which failed first.
`TestBreachLastsUntilItsRowIsMended` had demanded that the note be dropped. It now demands just that one note.

**Left.** At most 10,000 notes are kept, by whole edits, and a server of the last release drops them. A breach that comes back only widens an interval.
