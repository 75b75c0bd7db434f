# A woken station answered from before its stop

**Who found it.** The check of earlier leads.

**How it showed.** A field machine stood still for 20 s, with its clock. A meter that had gone to 900 was then answered as exactly 42 for the rest of its period, although the sample was 20 s overdue.

**The cause.** A station schedules its reads, and judges them overdue, by its own clock alone.

**The fix.** Once servers have proved a stop of 2 s since a polled sensor's last read, its station drops its samples and reads them again. A sample may be taken only once in an incarnation, so it raises its own by one. That stays below the incarnation of any process that took over meanwhile.

Calling the sensors silent would have blinded sound meters for up to a period. A hello would have taken the station back from a standby.

**What it costs.** After such a stop, the station's sensors are unknown for a round trip and a read, as after a restart.

**The test.** `TestProvenStopEndsTheSamplesThatItMakesOverdue`.
