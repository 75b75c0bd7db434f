# One stalled look could put a round off until its deadline

**Found by** other seeds of `TestNewInventoryLosesNoProbeAndNoRound`, of which a third failed.

**How it showed.** A query of one sensor was refused as `overloaded`, long after its probe had been answered.

**Cause.** A round waits ten times as long as its last look took. One look that was held up for 30 ms thus put the next off to the deadline, where a dear round may be refused unread.

**Fix.** In a small round without lists, a look counts as at most four times the last. One that is really dear shows that within a few looks. A stall in a round's first look still counts in full.

**Test.** `TestOneStalledLookDoesNotPutASmallRoundOff`. The first test now holds on seeds 1 to 40.

**Cost.** Not measured under overload. Large rounds are scheduled as before.
