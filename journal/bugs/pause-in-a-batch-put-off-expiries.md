# A pause in the middle of a batch put off the expiry of old messages

**Found by** the check of the connectors.

**How it showed.** The machine of `bracket publish --mqtt` was paused for 4 s while it sent 500 points, with its steady clock stopped and its wall clock right on waking. The other 137 to 363 points left as `no`, with 3 s still to their expiry, although their loads had passed the limit.

**Cause.** The witnesses were asked once for a batch, but the wall clock was read for each message. So an old reading got its remaining life from a new wall time.

**Fix.** The wall clock is read once, before the witnesses are asked, and the steady clock carries it through the batch. What leaves after a pause then has the expiry that it would have had before, like a message that a broker has held up.
Asking the witnesses for each message would cost a round trip each, and a pause could still come between the last look and the socket.

**Left.** Such a message's `age_ms` lacks the pause, as it lacks any time on the way. The manual has subscribers go by `expires_ms`.

**Test.** `TestPauseInABatchPutsOffNoExpiry`. The finder's case holds.
