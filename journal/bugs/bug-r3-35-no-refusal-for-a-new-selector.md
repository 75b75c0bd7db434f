# A busy server gave 503 for a large new selector

**Found by** the review of the known issues.

**How it showed.** A server with no time to look up a new selector of many sensors gave status 503. The brief owes every valid query an answer or a refusal.

**Cause.** A refusal was made from the resolved question, so without one there was only an error.

**Fix.** `Catalog.Unresolved` checks the syntax and the request's fields, and gives a question with no sensors. The desk refuses that at once, with no bounds. A stream's cache of refusals drops such a refusal once the selector is known.
A standing question still gets the error, since its size must be vetted, and its asker shows that as `unknown`.

**Test.** `TestSelectorThatIsNotLookedUpGetsARefusal` got 503 before the fix.

**Cost.** A new selector that names no sensor can now be refused by a busy server. Its mistake shows at the next try.

**What that fix missed.** A review found that this refusal had an empty `unit`, and passed a bad `show`. The names and the unit are now found in one place, before any sensor is read, for both kinds of question.
The test is `TestUnresolvedQuestionHasTheUnitAndTheMistakesOfAResolvedOne`.
