# A text field in a burst blinded a device's meters

**Found by** the check of the connectors. It came with [the fix of left-out zeros](an-mqtt-message-with-no-value-left-the-last-standing.md).

**How it showed.** A device sent its load, its voltage and `{"relay":"ON"}` one straight after another. Both meters were unknown 88 to 100% of the time.

**Cause.** The rest of a burst must have another field, or it could be a pulse's zero. That test borrowed the guess of whose a bad mark is, which counts only numbers and nulls.

**Fix.** Any member counts that neither comes with the value nor is named like a fault's details. The guess about marks is as careful as before, so a bad mark beside a text still ends the value.

**Left.** `{"state":"ON"}` still ends the value, since `{"state":"fault"}` has the same shape. Such a topic states `partial_messages`.

**Its price,** which the attempt to break it showed. A meter that leaves out zeros, and sends `{"load":412}` and 100 ms later `{"idle":true}` each time, is answered as 412 between its pulses. That was already so if the second message had a number.
Those are the very bytes of a device that sends its load and then its mode, so one of the two must lose. Bursts are common, and we know of no meter that reports such pulses. So we kept it at first, and [then made it a trial's guess](a-pulse-passed-for-a-burst.md).

**Test.** `TestOnlyTheUsualRestOfABurstLeavesTheValue`. The finder's case went from none or few of 40 queries answered to all.

## The second reader's verdict

**I do not agree that the pulse has no fix.** The two runs do have the same bytes, and different truths. But one reply is safe in both, which is to take the value as unknown. It is affordable too, since a device that sends bursts needs only to state `partial_messages`, at any level.
That is the very trade that was made for every other message that lacks its value, where the true answer won. Here the guess is the default, and the safe reading cannot be chosen at all.
This fix also widened the wrong answer. A pulse that ends with a flag was refused before it, and the finder's case held then.
