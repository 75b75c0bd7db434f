# A healthy device looked silent after a probe

**Found by** 20,000 new seeds of the field's simulation, in 3003003966, 3003017373 and 4003016113.

**How it showed.** A healed site refused queries about a device for over a second, and called it silent.

**Cause.** A probe that waits for the next read is answered in place of that read's signal. A station that sends rows put the reply in a row, and did not note that it had
heard the sensor. If the read came over half a second into its period, the same frame told the servers of a silence.

**Fix.** Any report counts as hearing the sensor. `TestReplyThatGoesInARowCountsAsASignOfItsSensor` shows it.

**On real processes.** Three Modbus units on one line took 0.28 s each, and their station sent rows. 480 exact queries of 1 s asked about 40 new sets of their registers.
In two runs of 551d680, 21 and 13 replies called a sensor silent, and 33 and 24 were refusals. With the fix none did, and 3 and 7 were refusals. Their cause was not traced.

**Wrong guess.** I first blamed a read on its way being timed from the start of its period. The vouch in that frame showed that the read had come.
