# Old results of standing questions passed for new ones

**Found by** the checks of the clients and of the operator's tools, after the fixes for false all-clears had landed.

**How it showed.** With the load steady at 90, servers went from `holds` back to a "no" from before the rise: when a cut of 2.5 s healed, and when one of five woke from a pause.
A cut-off server showed its old "no" for 12 s, which ended `BracketQuestionHolds` as soon as the others could not tell. With one link cut, two ready servers each showed a sixth of the questions as unknown.

**Cause.** A result was dated by its arrival, less the age that its sender gave, so one that had lain in a socket looked the newest, and was passed on as that.
A server showed what it had, whether or not it could have heard of anything later. And nobody passed results on between two servers that did not hear each other.

**Fix.**

- A post says what the receiver's own clock had reached when it was sent, which the sender knows from the receiver's posts. A result can now look older than it is, but never newer. Two from one server are ordered by that server's clock.
- A server that has been unready or paused for 0.5 s shows and sends no result until it has asked the question again, or a peer has confirmed it since. If nobody could for 2 s, `for_ms` starts again.
- A post lists the servers that its sender hears, and the others pass on the rest's results.
- The alert reads `bracket_ready` in the same rule as the questions' gauges, since a scrape could land between two rules.
- A watch for changes shows a change of unit.

**Tests.** `TestAResultThatWasDelayedIsNeverTakenForANewOne`, `TestResultsArePassedRoundACutLink`, `TestOnlyALongLossOfQuorumEndsARun`, `TestWhatCountsAsAChange`. The race between rules was found by reading, and has no test.

**Not taken.** A reply's `version` is too coarse to order results, and a mistake has none. Wall clocks may disagree. Asking whatever is overdue would have mended the cut link, but only at a third of the question's rate.
The first fix for paused servers had dealt with their own refusals, and missed that what they read on waking is old too.

**Cost.** When another server takes a question over, its run of yes may count one trip between servers too long.
