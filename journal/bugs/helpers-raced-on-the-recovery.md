# Frames that were applied on several cores raced on the store's recovery

**Who found it.** The check at the limits, with the race detector, on a divided site with slow stations.

**The cause.** Helpers apply routine frames, which must write nothing of the store as a whole. A frame that said a slowed sensor was quick again passed for routine, and `noteReturn` wrote the store's `recovery`. That only guides probes, so no reply was wrong.

**The fix.** Such a frame is no longer routine. Neither is one that could slow a sensor and bring it back. I read the other writes on that path, and each stays within its station.

**The test.** `TestHelpersLeaveTheReturnOfASlowedSensor`.
