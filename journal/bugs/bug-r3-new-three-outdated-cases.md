# Three cases whose controls stopped passing

**Found by** reruns of older cases. None is a bug: each set-up relied on something that a fix rightly ended.

**A broken rate is remembered.** Its on-demand meter gave whole numbers, with a period of 1 s and a rate of 1, and was asked for a width of 3. The lag alone takes 2. A meter may round or truncate, which takes at least 1.5 more, so no true answer is that narrow.
The successor's meter gives hundredths, and every other figure is the same. It holds before and after this round. `TestJumpThatWasShownIsNeverForgotten` and `TestJumpOfALiveMeterIsLoggedBeforeItIsShown` cover it.

**A later read undoes a waiting query.** Its two meters gave whole numbers too. With hundredths, it fails on 8a76d5be, and now holds.

**Idle stations answer a short deadline.** Its 200 sensors read one register, which now makes them twins. The successor gives each its own, and holds. `TestStationThatHasLongBeenIdleAnswersAShortDeadline` covers it.

**Is a whole step on each side the least?** It is for a band with the value at its middle, which is all that a read can report. An uneven band would save half a step, but only if no meter rounds upwards.
