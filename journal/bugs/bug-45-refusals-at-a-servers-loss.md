# The loss of a server was allowed to refuse a query

**Found by** the reading of the project's own records: the test of losses allowed one extra refusal for each.

**Cause, as far as it is known.** A query that starts again on another server has less time left, so it meets the causes of [bug 44](bug-44-refusals-beside-faults.md) sooner:
probes that were put off, and plans with no spare. No refusal was traced to the loss itself.

**Fix.** Those of bug 44. The allowance is gone, and the test is now `TestLossOfAMinorityOrARestartCausesNoRefusals`.

**Left.** On four other seeds, 1 of 80 faults had a refusal more: a 200 ms sum with one blocker, a second after a wiped server was back.
The two runs draw different delays, so it may be a late probe like those of calm seconds. Real processes were not measured again.

The first large questions after a start, and hundreds of new fleet-wide selectors a second, are refused for want of CPU. Nothing was tried for those.
