# One held-up look delayed a query that asked for an explanation

**Who found it.** The full search of CI, in `TestHurriedQueryDoesNotWaitForTheNextStill/split2`. A hurried query took 270 ms where 150 were allowed.

**My wrong guess** was that it had waited for a still after all. It had not: its evidence came after 40 ms.

**The cause.** A round rests for ten times as long as its last look took. The simulation's stopwatch held up one look for 25 ms, so the round slept for 252 ms.
A small round already forgave one such look, by counting it as at most four times the one before. Rounds that list their sensors were left out of that.

**The fix.** They are forgiven too, if a caller is in a hurry. Their callers are still charged for all the time.

**What failed.** I first forgave every such round. That changed the timing of most trials, and seed 30025000068 then met the known refusal of an exact query between distant centres, while 30042000007 no longer did.
So both seeds hang on luck, and that bug is as open as before. A query that has `explain` and no `hurry` can still sleep after one held-up look, though it keeps several looks before its deadline.

**The test** is the one that found it, unchanged.
