# Counting vouches raced between cores

**Found by** the race detector, in the cold start of a divided site. It came with [the fix of narrow links](a-narrow-link-stopped-almost-all-answers.md), and was never released.

**Cause.** A vouch now counts towards its link's load. That was noted while its frame was applied, which in a flood happens on several cores. A lost count would only have misjudged the link.

**Fix.** It is noted with the frame's other answers, on the node's own goroutine. This is the second race in that function, so its comment now says what it may write.

**Test.** `TestPartitionsThatShareACoreWarmUp` under the detector, which CI runs.
