# Bug 34: a round gave up on a sensor whose station had already heard it

**Found by** a replay of outside site 7335 (`-scale 0.1 -faults`), which was valid at 2807d74 and not at 8a76d5be.

**How it showed.** Just after some links slowed to 758 ms, several `min` queries with a deadline of 1 s were refused with time left, for one sensor.

**Wrong guess.** That a later change had cured it, since the replay had become valid again. It turns on the random delays. Over the replay's seeds 1 to 5, 8a76d5be failed once, and the code before this fix twice. 2807d74 was not run again.

**Cause.** The station said that a sensor was silent 500 ms into its sample. The signal came at 760 ms, and a station keeps the news of a return for 200 ms, unless it is asked.
The rounds gave the sensor up at 885 ms. They ask the station before giving up on a late signal, but did not once it had been called silent.

**Fix.** They now ask then too, unless the sensor is already unreachable. That costs at most one request for each sensor that falls silent, and the refusal waits for its reply.

**Test.** `TestStationIsAskedBeforeASensorThatHasJustFallenSilentIsGivenUp`. With `--seed 6 --until 40s`, the replay went from 6 bad refusals to none, at the same field cost.

**Left.** One signal on seed 4 took 1,007 ms, which is 3.5 times as long as usual, and came after the round had to reply. Three such refusals fail a class of 175. That is [known](bug-44-refusals-beside-faults.md#what-is-left).
