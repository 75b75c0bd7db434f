# A server that wakes from a pause shortens a run of yes

**Found by** the lead's search of new seeds: one in 500 for each of two tests. It has not been shown on real processes.

**How it showed.** An alarm was `pending` when it should have held, although only one server of four or five had been paused, for about 2 s.

**Cause.** A server cuts each result's runs to fit the last result that it held (`cutTo`), and the others adopt the cut (`with`). That is needed after a no. Here the last result was a yes, which the pause had dated too late.

- Seed 42000868: the asker was paused in the first round after a no. A run counts from the end of its first round, which was now 2 s later. The others' run fell from 1.28 s to below zero, which lost 1.5 s. The next no came before the alarm held, so that hold was missed. This form came with 7dab1659.
- Seed 42000569: a post waited in the paused server's socket, so its round might have been asked up to 1.7 s later than it was. Its asker had been removed, and no later post corrected the date. The run fell from 3.69 s to 1.99 s, so an alarm that already held was `pending` again for 0.2 s.

No verdict or interval was wrong, and nothing held early. But the state understates how long every reply has said yes, and a second hold is counted.
This differs from the known delay after quick changes of members, in which nothing is asked for a while. We did not measure longer pauses.

**Fix.** Each form has its own, and no message changes.

- A cut reaches no further than the earlier round's deadline. Every no that was asked until then has ended by that time, so no run can span one.
- A post that has waited for over 0.5 s for its receiver to wake counts as lost, as one that was 2 s old always did. The others send everything again after such a pause.

**Cost.** A result that only such a post held is lost to the woken server, if its sender then dies.

**Rejected.**

- Cutting to the end of the earlier round, and not its deadline, lets a run span a slow no that overlapped a quick yes. `TestQuickYesDuringASlowNoPassesOnTheEndOfThatNo` fails with it.
- Carrying the end of the last no in each result would not cure the second form, by reading, since the wait would date that no too late as well.
- Dropping a round that lay through a pause was not built. Servers that all stall often would never finish a long round.

**Open.** The first form remains for a question with a long deadline: the run restarts at the end of the pause or at that round's deadline, whichever is sooner. With deadlines of 5 s, 8 seeds of 50 in the search below still delay an alarm.
The fix left to try is to carry the end of the last no in each result, and cut only to that.

**Test.** `TestNoAlarmDropsWhenAServerWakesFromAPause` has both seeds. `TestNoAlarmDropsWhileServersPauseInTurn` pauses servers during their rounds, with deadlines of 200 ms. It failed on 15 seeds of 200 before the fix, and on none of 500 after.
`TestKnownBugPauseWithinALongDeadlineShortensARunOfYes` shows what is open.
