# A station's lists of breaches queued without limit

**Found by** the review of the design, from the code.

**Cause.** Each change of a station's readings outside the limits queued a whole list for the disk. Behind a disk that hangs, a climbing reading made that queue grow for good.

**Fix.** Only each station's latest list waits. It costs nothing, since only that one was ever written.

**Test.** `TestOnlyAStationsLatestBreachesWaitForTheDisk`.
