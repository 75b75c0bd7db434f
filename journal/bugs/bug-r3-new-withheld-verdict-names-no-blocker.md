# A withheld verdict named no blocker

**Found by** the check of the core, as a lead, and then by seed 880037 of the search of false limits.

**Cause.** A partition that has not reported counts as unheard, so a verdict by limits waits for it. Its sensors were named only if their limits widened the result.

**Fix.** The coordinator names them whenever it withholds a verdict for them. The test is `TestVerdictWithheldForASilentPartitionNamesItsSensors`, which failed first.

The same search showed three more faults of a refusal's cause.

**It said `too_slow` although a blocker was in `out_of_range`.** The reason came from the sensor's status, in which a short silence or a probe hides the reading.
The reason now follows the reply's own two lists. `TestBlockerOutsideItsLimitsIsNeverJustSlow` failed first.

**A deadline too short for `sampled_after` named nothing.** It now names the sensors whose periods are too long. `TestDeadlineTooShortForNewSamplesNamesTheSlowSensors` failed first.

**Left.** A coordinator asks for names only near its deadline, and they may not come in time. That was one refusal in 60 seeds (`TestKnownBugShortRefusalAcrossPartitionsNamesNoBlocker`).
The first guess was a refusal kept from an earlier instant, but giving that the later blockers changed nothing. Naming all of the partition's sensors would blame sound ones.
