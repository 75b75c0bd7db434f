# A text field in a burst blinded a device's meters

**Found by** the check of the connectors. It came with [the fix of left-out zeros](an-mqtt-message-with-no-value-left-the-last-standing.md).

**How it showed.** A device sent its load, its voltage and `{"relay":"ON"}` one straight after another. Both meters were unknown 88 to 100% of the time.

**Cause.** The rest of a burst must have another field, or it could be a pulse's zero. That test borrowed the guess of whose a bad mark is, which counts only numbers and nulls.

**Fix.** Any member counts that neither comes with the value nor is named like a fault's details. The guess about marks is as careful as before, so a bad mark beside a text still ends the value.

**Left.** `{"state":"ON"}` still ends the value, since `{"state":"fault"}` has the same shape. Such a topic states `partial_messages`.

**Test.** `TestOnlyTheUsualRestOfABurstLeavesTheValue`. The finder's case went from none or few of 40 queries answered to all.
