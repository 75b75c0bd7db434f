# Extremes and counts escaped a token's budget

**Found by** the check of the guards.

**How it showed.** A token with a budget of 20 asked `max(load) by (id)` at accuracy 0, and caused 3,192 probes where 400 were allowed.

**Cause.** Its demand still shaped promises, whose renewals and pushes are charged to nobody. Only sums were kept from that.
The test of whether a budget could stream a question's sensors was also made for each group alone, so `by (id)` passed it for sums too.

**Fix.** No question shapes promises, or is read ahead for, unless its client's budget could stream the sensors of all its groups.

**Test.** `TestSmallBudgetShapesNoPromises`.

**Cost.** A token with a small budget now pays for its counts and extremes by probes, and so is refused as `overloaded` sooner.
