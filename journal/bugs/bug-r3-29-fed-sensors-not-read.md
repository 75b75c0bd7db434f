# Sound fed sensors were not read

The check of the feed and the sensor link found two ways.

**Surplus programs stopped the feed.** Each program beyond the 64th waited 40 ms for room, and no sample is taken until the queue of connections is empty. A few that kept trying silenced every fed sensor.
Now they share one wait, which begins again only when a program has left. `TestProgramsThatFindNoRoomShareOneWait` shows that. A burst of short programs that lasts over 500 ms can now have some turned away.

**No `resend` came until the next period.** A sensor's first turn comes within the 100 ms for which that request is held back, and nothing looked again. With a period of 15 minutes, the sensor was unknown for that long.
It now gets an extra turn. `TestResendDoesNotWaitForTheNextPeriod` shows that.
