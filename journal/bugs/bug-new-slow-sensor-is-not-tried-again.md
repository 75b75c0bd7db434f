# An on-demand sensor was refused for 10 s after a slow spell

**Found by** new seeds of the field's simulation: 1004012815, 1004014350, 1004015702 and 5000007503.

**How it showed.** A sensor had once taken 4 s to reply. Queries that needed it were refused as `too_slow` for 10 s after it had recovered.

**Cause.** Only a read shows that such a sensor is quick again. The next one waited for 2 s and 1.8 times the last round trip, even after the reply had come.

**Fix.** The round trip counts only while a probe is out. `TestOnDemandSensorIsTriedAgainSoonAfterItsSlowReply` shows it.

**On real processes.** Three simulated sensors took 4 or 6 s for one read. Asked again 0.5 to 2 s after that reply, each was answered at once with the fix.
551d680 refused ten of twelve such first queries, and answered 0.5 s later. So the runs agree with the fix, but did not show a wait of 10 s.

**Cost.** A blocker that stays slow is probed up to about twice as often, and never more than once in 2 s.

**Left.** A real device that is read on demand keeps the longer wait, since it may share its line.

Seeds 4004014862 and 5000010330 each refuse one query for another reason, and are not mended. A device that awaits its turn is probed for the sample before,
and is read while that reply is on its way. The frame then does not call it unread, so the server waits for a second reply.
