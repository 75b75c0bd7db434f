# A jump lost its verdict when its sensor was listed again

**Found by** the search of the brokers, in seed 9401041 of `HaveOldStamps`. A station woke from a stop of its clock, and a sound rate was marked as broken.

**Cause.** The sensor's move looked like a jump, which the stop would have excused. But two lists came first, and only the second had the sensor. If the first was empty, the jump's record made it final. If not, a real jump was forgotten.

**Fix.** The new member takes the doubt up from its trail, as one at another station already did.

**Test.** `TestJumpStillGetsItsVerdictIfItsSensorIsListedAgain` failed in both ways.
