# A decision about when-asked meters was refused at once

**Found by** the check of clients' records, in two forms. Twelve when-asked meters read 90 and one was dead, and `sum(load) > 700` was refused in 25 ms with 0 to 2,400, where 990 to 1,190 could be proved.
And a divided site with no fault refused half of such decisions if some other sensors were read on demand. In both, the alarm never held. The last release has both.

**Cause.** A when-asked reading counts only from its reply, so its sensor is spent until the round moves to a later instant. A round moves if its spent sensors are wider than its target.
But a decision's target counted them among the blockers. With any other blocker, even an on-demand meter that had just been read, it found that the blockers kept the decision open whatever the rest read. It then asked for nothing, and nothing was wider than that.

**The search.** The random trials demand answers only of a healed site, and seldom put a limit near a value. `TestMixedKindsOfSensorAnswerAllThatTheyCanProve` draws steady meters of all three kinds, whole or divided, with one cut off, out of service or sound.
It works out what is provable of six aggregates, and demands an answer for a limit just outside that on each side, and for an accuracy just wider. It failed 21 of its first 30 seeds, and showed three more forms:

- A min or a max was refused in the same way. When every sensor blocked, its target was also infinite, for want of a ceiling.
- A query with an accuracy was refused beside a dead meter, if its readings came at four or more different times. An undivided round made only three moves unless nothing else blocked.
- A quantile's spent sensors were weighed by guesses, and a wrong guess left a paid read unused.

**Fix.** A decision's target now takes the spent sensors as they may be at another instant. One rule, `Total.InstantBlocks`, says when a planner or a coordinator moves. A round with reads on demand applies it again once it has gathered all that it can, however often it has moved.
The search then passed 200 new seeds, and both cases hold.

**Cost.** A decision that a dead meter keeps open now takes one more move, so that its refusal and its reachable part have the other readings.

**Left.** The refusal of a min, a max or a quantile may repeat that of an earlier instant, if it is as tight. It then names meters that were read only later. `TestKnownBugRefusedRankNamesASoundSensor` now shows that. Its old seed, in which a `topk` named a sensor near a boundary, moves on instead, and is `TestRefusedRankMovesPastASoundSensorsBoundary`.
