# A summary's change went by the present period

**Found by** a reader of the fix of a summary's silences, and then shown by a unit test.

**How it showed.** A question was asked each second, and no server ran for the first 40 s of some time. Once its period had been edited to a minute, the summary of that time gave a `change` that left out those 40 s, where it had refused one before. The opposite edit refused a change that was owed.

**Cause.** A reply counted as near an end by the question's present period and age.

**Fix.** Each end's reply carries the reach that its own edition had. A fold from the last release has none, and is judged as before.

**Test.** `TestChangeNeedsRepliesNearItsEndsByThePeriodThatTheyHad`.
