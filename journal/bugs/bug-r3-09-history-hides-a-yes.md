# The history and its reports showed a part as the whole

**Found by** the check of questions (`history-hides-a-yes`), and the check of the operator's tools (`refusals-miss-blockers-past-a-hundred`).

**Cause.** A record keeps 1,000 groups, and the command never read its mark `abridged`. So 1,200 groups with one yes were printed as "1000 no".
Likewise a reply names 100 blockers, and the report of refusals counted those as all.

**Fix.** The command says when a record is abridged. Groups that say yes or are refused are kept first, and every group keeps its reachable bounds. A full list of blockers makes the report say `undercounted`.

**Tests.** `TestAnAbridgedRecordKeepsTheGroupThatSaysYes` and `TestARefusalWithMoreBlockersThanItNamesIsAnUndercount`, which fail on 8a76d5be.
