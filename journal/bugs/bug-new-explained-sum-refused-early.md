# An exact sum with `explain` was refused with seconds left

**Found by** the check of the record of replies.

**How it showed.** On a healthy field behind a link with jitter, about one exact sum with `explain` in 4,000 was refused within 100 ms of a 3 s deadline.

**Cause.** An exact sum is answered in a round's last step, where its rounding is trimmed. A reply with lists reads every sensor again in that step.
A frame that had been held up could meanwhile have put the instant near a boundary, for a part that had been tallied as exact. The new reading then showed two samples, or one that was still on its way, and nothing acted on that.

**Fix.** A round with lists reads everything again before it decides to end, so it waits, probes or moves as that requires.

**Test.** `TestExactSumMovesIfAnExactPartComesNearABoundaryMeanwhile`. On real processes the case failed in three runs of four before, and in none of eight after, with 31,000 such queries.

**Cost.** One more reading of the sensors for a refusal or an exact sum with lists.

**Tried and failed.** Scenes of the simulation with jitter did not show it. With many stations they refused at the deadline, since every instant is then near a boundary.
