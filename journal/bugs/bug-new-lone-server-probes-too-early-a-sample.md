# A lone server refused at once, for want of a sample that it never asked for

**Found by** seed 1003018360 of the simulation, at df6a5ab.

**How it showed.** An average of one sensor was refused after 8 ms, with 2 s left, on a site that had healed.

**Cause.** A lone server's round allows for time that its clock may have lost, and that put its instant perhaps in the next sample. The probe was made without that allowance.
So it asked for a sample that had just been read, and was dropped as a duplicate. The round then had nothing to wait for.

**Fix.** A probe that would repeat the last asks as far as the round's own view reaches.

**Test.** `TestLoneServerProbesForASampleThatMayHaveBegunInTimeThatItLost`. The seed holds at that commit with this change alone.

**Cost.** None that showed.
