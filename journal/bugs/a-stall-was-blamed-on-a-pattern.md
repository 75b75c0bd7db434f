# A paused server called a sound pattern a mistake

**Who found it.** The check of old leads.

**The cause.** A pattern was `selector_too_slow` if it had been given most of its deadline. Time in which the server stood still counted as given.

**The fix.** Each step of the search counts for the time that it took, but at most four times its counted cost. The query is otherwise refused as `overloaded`, and its client tries another server.
Going by the counted cost alone also held, but a slow machine would then never name a hopeless pattern.

**The test.** `TestStallOfTheServerIsNotBlamedOnAPattern`.
