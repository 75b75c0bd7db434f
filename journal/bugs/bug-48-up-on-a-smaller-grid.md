# `up` served an earlier run's larger grid

**Found by** the check of upkeep. On the `--data` of a grid of 2,000 sensors, `up` for 1,000 failed once, and the next time said "ready" with the 2,000.

**Cause.** The servers refused to retire so many without being told the number. `up` had by then overwritten the file by which it knows that the grid has changed.

**Fix.** It learns the number from a dry run. A marker lasts from before the file changes until the servers have it, so a run that fails for any cause is made up for by the next.

**Test.** `TestUpServesItsOwnGridOnTheDataOfALargerOne`.

**Not taken.** Comparing with the cluster at each start would undo the edits that a user has made to the same grid. So a folder that the bug has already struck keeps its old grid until `up` runs another on it.
