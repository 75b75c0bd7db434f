# A copied birth passed for news

**Found by** seeds 91000253 and 67201476 of the search of feeding, which the last round had left failing.

**How it showed.** A Sparkplug value from an earlier life was renewed as current. The first fault was under 100 ms, but it grew with each message.

**Cause.** The station missed a node's birth, and heard only that of its device, which had no metric with a time. A copy of the births before came next, and took their numbers. Only the times of metrics decide whether a stamped birth is news, so the device's birth had left no trace.

We first took these for the known loss that leaves no gap. But there was a gap, and a payload's time that showed the copy to be older.

**Fix.** Nothing that was measured before such a message was sent counts as news. The birth then goes on trial as any doubtful one does, and the station asks for another.

**Cost.** None showed: nine searches of 600 seeds had the same numbers of answers before and after. Three of those 5,400 runs still fail by a loss that leaves no gap, which stays a known issue.

**Tests.** `TestBirthFromBeforeAMessageOutOfSequenceIsNoNews`, and both seeds.

## The other seeds

| seed | what it is | now |
| --- | --- | --- |
| 67200584, 67201306 | A sound node with a coarse clock answers a request with a birth whose metrics all have old stamps. That could be a copy, so its sensors are unknown until later data proves it. | Expected failures, of the known refusals just after a birth. |
| 67200697 | A birth stamps its metrics with its own time, and the next changes are stamped 150 ms earlier, so either may be the newer. | The same. |
| 92000847 | A fed read that is lost after a stall. No broker takes part. | It passes and is kept, perhaps only because its run has changed. `TestKnownBugLostReadAfterAStallIsRepeatedLate` still shows that bug. |
