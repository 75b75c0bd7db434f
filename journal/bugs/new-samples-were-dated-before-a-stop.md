# New samples were dated before a stop

**Found by** a tester's check of the record of replies.

**How it showed.** For up to 10 s after a field machine's clock had stood still, every `sampled_after` query about its meters was refused at the physical limits. Plain exact queries were answered.

**Cause.** A server keeps the bound that it had on the station's clock before the stop, to date old samples by. `firstRead` applied it to new samples too, and so put them before the stop.

**Fix.** That bound holds only for readings from before the frame that lowered it, as `stoodSince` already had it.

**Test.** `TestSampledAfterIsAnsweredSoonAfterAStationsClockStoodStill`. The searches in which clocks stop passed on 500 new seeds.
