# Two planted bugs slipped past the default seeds

**Found by** `make planted`, after many fixes had changed the timing of the simulations.

**Cause.** Each bug had been caught by very few of the default seeds. The searches still reached them: about 1 seed in 50 showed an unlogged reading, and over 30 of 4,200 a clock that stood at a sample's very start.

**Fix.** `TestBreachThatWasShownIsNeverForgotten` runs 100 seeds in place of 60, and three of them catch its bug. `TestStopWithinATickJustBeforeASampleVoidsIt` keeps its seed, and has seven more.
