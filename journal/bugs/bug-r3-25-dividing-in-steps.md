# Dividing a site moves every station at once

**Found by** reading. It is still open: `TestKnownBugDividingMovesEveryStationAtOnce`.

**The attempt.** The site of `answersAroundARestart` was divided in four, at once or one partition at a time. These are the shares that were answered in the three windows of 5 s that followed, for seeds 1 and 2:

| work for each report | at once | in steps of 2 s or 5 s |
| --- | --- | --- |
| 0.5 ms | 48 to 60%, 73 to 100%, and 100% | 99%, 100% and 100% |
| 3 or 4 ms | at most 2% | at most 5% |

So steps remove a dip of up to 10 s where there is room, but do not help a nearly full site. That one had not recovered after 25 s either way.
The model overstates this, since all its partitions share one queue, while real ones each have a core.

**Why it was not built.** The model charges nothing for a new inventory. Each real step would encode, log and rebuild all that is left of the undivided part, which is the largest.
The last piece is also too small to count as outgrown, so a leader of the last release would leave it undivided for good. The gain needs to be measured on a large, real site first.
