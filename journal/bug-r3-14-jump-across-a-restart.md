# A jump went unnoticed when its station restarted

**Found by** the check of what this journal admits. Replies gave 100 and 500 within a second, for a `max_rate` of 1, and the rate stayed trusted.

**Cause.** Only a field process compared values, and only its own.

**Fix.** When a sensor's evidence is lost, the servers keep the last of it as an anchor, dated on their own clock. The first value from another process must be within the rate of that, over the longest time that can lie between.
That covers restarts, standbys and moves between processes, also across bad readings and edits. A server whose own clock may have stood still allows for that.

The anchor also judges a jump that was still in doubt when its station restarted, if that station's clock is known to have stopped. Such a jump used to count as real, which marked sound rates as broken. A seed of the feeding search showed that once other changes had shifted its timing.

**Tests.** `TestJumpBetweenTwoProcessesBreaksTheRate`, which also has values that keep to the rate, and `TestJumpInDoubtAtARestartIsJudgedByTheServersClock`.

**Cost.** 40 bytes for each sensor, once any has an anchor.

**Left open.** An anchor stays in its server's memory and in its partition. A jump is still missed if the servers restart along with the station, or the sensor moves to another process and another partition at once.
