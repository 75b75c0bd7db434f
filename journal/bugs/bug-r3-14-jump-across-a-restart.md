# A jump went unnoticed when its station restarted

**Found by** the check of what this journal admits. Replies gave 100 and 500 within a second, for a `max_rate` of 1, and the rate stayed trusted.

**Cause.** Only a field process compared values, and only its own.

**Fix.** When a sensor's evidence is lost, the servers keep the last of it as an anchor, dated on their own clock. The first value from another process must be within the rate of that, over the longest time that can lie between.
That covers restarts, standbys and moves between processes, also across bad readings and edits. A server whose own clock may have stood still allows for that.

The anchor also judges a jump that was still in doubt when its station restarted, if that station's clock is known to have stopped. Such a jump used to count as real, which marked sound rates as broken. A seed of the feeding search showed that once other changes had shifted its timing.

**Tests.** `TestJumpBetweenTwoProcessesBreaksTheRate`, which also has values that keep to the rate, and `TestJumpInDoubtAtARestartIsJudgedByTheServersClock`.

**Cost.** 40 bytes for each sensor, once any has an anchor.

## An anchor, or a last reading, did not reach whoever needed it

**Found by** the tester of the core, in five forms. In four, replies showed 100 and then 700, the false rate stayed trusted, and a meter at 100 was later said to be over 450.

| what came between | cause |
| --- | --- |
| A rolling restart of the servers, or a restart of a lone server's only station | No witness spanned the time, so it counted as endless and excused any jump. Copies and new generations also dropped anchors. |
| A move to another partition | A trace had the last reading, but no anchor. |
| A reading outside the limits | The limits were stretched before the anchor was dropped, and a stretched sensor gives none. |
| A restart of two servers together, and then narrowed limits | Founders copy nothing, so only the third server knew the last reading. |

**Fix.** A trace now has the anchor, with its age, and traces go wherever a sensor's evidence is taken over: in copies, moves and new generations. A server that starts without a copy asks the others for theirs.
Only a stop that a witness has shown or bounded excuses a jump. That is the rule that stations already follow.

The feeding search, whose lone server had never judged an anchor, then found sound rates marked as broken. An anchor that a bad read on demand had dropped bore that read's date, and not its own. That is mended too.

**Tests.** Six new forms in `TestJumpBetweenTwoProcessesBreaksTheRate`, and `TestLastReadingPassesFromASurvivorToTheServersThatRestarted`. All failed first.
The first test's stop of the server's clock is now a proven one. Its old input, which was only the lack of a witness, must now find the jump.

**Cost.** A sound rate can be marked as broken if a lone server's clock stands still while its only field process restarts. Traces are about 50 bytes longer for a sensor with a rate.

**Left open.** Traces are kept only in memory, so all is lost if every server of a partition restarts together with the station. Storing them was not tried: after a restart, only a wall clock could date an anchor.

A second reader accepted the change to `TestJumpBetweenTwoProcessesBreaksTheRate`. Its old input now expects the outcome that keeps replies true. The cost is that a real stop, just as the witness changes, can mark a sound rate as broken.
