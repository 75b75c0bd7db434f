# An aged answer went back from yes to no

**Found by** the check of the engine's arithmetic and evidence, with no fault.

**How it showed.** A display asked `max(oil) > 95` with an age of 5 s, while a script watched one transformer with fresh queries. That one went from 60 to 120 and back, and a second became hot in between. The display was told yes, and then no for up to 3 s. An alarm on the same question ended and was raised again.

**Cause.** An earlier instant's interval was joined with the sensor's newest report only. With reports of 60, 120 and 60, the 120 was lost, and an instant that it had ruled out answered again. The last round had closed this gap for bands, but only in the branch for sensors that had not reported since.
The checkers compared each sensor's `seq`, which did rise. The simulation's rule that two replies must overlap excused any sensor that had reported since.

**Fix.** `View.withLater` first takes in every report since the instant, and reaches every band, whatever branch follows. A live sensor takes in every read since. The short cut for counts uses the same function.

The checkers now demand it:

- The simulation lost its excuse. Every term, of any kind of sensor, must overlap all that was shown before for a later sample. The old code then failed in about a third of the seeds with an age.
- `bench`'s judge and the audit rule out every instant before an acknowledged report that an explanation leaves out.

**Cost.** On twelve replayed sites with an age of 5 s, field cost was 1.00 times what it had been, and 1.03 on the worst. As many queries were answered. Fresh queries do not pass through this code.

**Tests.** `TestEarlierSampleHoldsEachReportSince`, `TestPromisesHoldForAgedQueries`, and `TestEarlierInstantMustHoldEveryReportSince` for the judge.
