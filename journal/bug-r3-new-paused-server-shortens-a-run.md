# A server that wakes from a pause shortens a run of yes

**Found by** the lead's search of new seeds: one in 500 for each of two tests. It has not been shown on real processes.

**How it showed.** An alarm was `pending` when it should have held, although only one server of four or five had been paused, for about 2 s.

**Cause.** A server cuts each result's runs to fit the last result that it held (`cutTo`), and the others adopt the cut (`with`). That is needed after a no. Here the last result was a yes, which the pause had dated too late.

- Seed 42000868: the asker was paused in the first round after a no. A run counts from the end of its first round, which was now 2 s later. The others' run fell from 1.28 s to below zero, which lost 1.5 s. The next no came before the alarm held, so that hold was missed. This form came with 7dab1659.
- Seed 42000569: a post waited in the paused server's socket, so its round might have been asked up to 1.7 s later than it was. Its asker had been removed, and no later post corrected the date. The run fell from 3.69 s to 1.99 s, so an alarm that already held was `pending` again for 0.2 s.

No verdict or interval was wrong, and nothing held early. But the state understates how long every reply has said yes, and a second hold is counted.
This differs from the known delay after quick changes of members, in which nothing is asked for a while. We did not measure longer pauses.

**Open.** No fix was tried, since these cuts are what keeps a run from spanning a no. A yes does not say whether its run is short because of a no, or because its round was slow.
One fix to try is to carry the end of the last no in each result, and cut only to that.

**Test.** `TestKnownBugPausedServerShortensARunOfYes` has both seeds.
