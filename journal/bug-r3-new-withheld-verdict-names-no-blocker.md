# A withheld verdict named no blocker

**Found by** the check of the core, as a lead, and then by seed 880037 of the search of false limits.

**Cause.** A partition that has not reported counts as unheard, so a verdict by limits waits for it. Its sensors were named only if their limits widened the result.

**Fix.** The coordinator names them whenever it withholds a verdict for them. The test is `TestVerdictWithheldForASilentPartitionNamesItsSensors`, which failed first.

**Left.** In 60 seeds, two refusals with a deadline of 200 ms still named nothing. Nor does one whose deadline is too short for `sampled_after`.
Many refusals said `too_slow` although a blocker was in `out_of_range`, as in seed 880057 without `explain`. Their cause was not traced.
