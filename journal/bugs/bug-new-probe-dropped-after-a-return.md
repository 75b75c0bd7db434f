# A sensor's first probe after its return to service was dropped

**Found by** CI. `TestInventoryChangesThroughAFollower` had a needless refusal, and did so in 6 of 320 runs on busy cores. The release before had 4.

**Cause.** A mark makes the servers forget a sensor's evidence and its last probe. The station still remembered that probe, and for 400 ms dropped another for the same sample as a duplicate. The planner then waited out the deadline.

**Fix.** A forgotten probe leaves the time before which the next may not go. The same test then passed 640 of 640.

**Test.** `TestSensorThatReturnsToServiceJustAfterAProbeIsProbedAgain`.

**Cost.** That next probe waits up to 0.5 s, so a shorter deadline is still refused.
