# An unquoted 1,500 passed as two numbers

**Found by** the attempt to break the fixes to devices and files.

**How it showed.** A row that was added to an export with the `max` 1,500 was stored with a `max` of 1 and a period of 500, and its feeder under `note`.

**Cause.** [Numbers in their places](bug-new-sound-row-looks-shifted.md) vouched for a row if any stored sensor had each of them. A breaker had the 1 and the 500.

**Fix.** One stored sensor of the row's quantity must have both. `TestNumbersOfOtherSensorsDoNotVouchForACutOne` shows it.

**Rejected.** Leaving the two halves out of the evidence refuses the sound row that the rule was made for, whose only familiar pair is its cost and latency.

**Cost.** The first sensor of a new quantity needs `as_is` if its labels look shifted.
