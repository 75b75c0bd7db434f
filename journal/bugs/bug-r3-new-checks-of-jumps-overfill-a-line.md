# Checks of jumps overfilled a Modbus line

**Found by** the tester of the [fix for stray replies](bug-r3-12-strays-and-made-up-refusals.md), which caused it.

**How it showed.** Eight meters with `masters=one` had loads that were switched every few seconds. On a line that was 80% full, up to 18% of the queries of a steady voltage were refused. Beside a dead meter, over half were, though that line was only 56% full.

**Cause.** Each jump of any register had its block read again, up to nine times. No period allows for that, and nothing bounded it.

**Fix.** Such checks get a share of the line's recent spare time (`spare.go`). It is half if most of the block has jumped, as it does in a stray, and a tenth otherwise. There is no limit just after another unit has missed a reply.

**Test.** In `TestSwitchedLoadsDoNotOverfillALine`, 60 rounds ran over by 7.7 s and 15.6 s before the fix, and by 0.3 s and 1.3 s after it. The tester's two cases now have 97 to 100% answered.

**What failed.** One share of an eighth for all jumps gave wrong values in 6 of 4,000 runs of the searches for strays. Those seeds are now in every run.
Trusting `masters=one` outright would again give a second master's reply as the value, even on an idle line.

**Left.** Once the share is used up, a jump outvotes only one stray, or none with `masters=one` (`TestKnownBugFullLineBelievesAStrayThatJumps`).
A busy line still overfills for a few seconds each time that a dead unit is asked for its values, which becomes ever rarer. Time in which another process has the line counts as spare.

## A full line believed a stray that jumped

Having no time for a check was taken as leave to believe the reply. Now a reply that looks like another block's waits for the votes of later periods (`ballot.go`), which cost the line nothing.
It looks so if more of its values jump than stay near a value other than 0. Values that keep jumping, and reads on demand, are checked at once instead.
`TestFullLineBelievesNoStrayThatJumpsAndSoonBelievesAStep` replaces the expected failure. The cost is one unknown period for such a step on a full line, or up to four beside a dead unit.

A stray in which most values are like the true ones is still believed there (`TestKnownBugFullLineBelievesAStrayThatJumps`).
Holding those back too was then built, by taking any jump for foreign. That cured the test, but brought back this bug: on the tester's line a steady voltage had 104 of 148 queries answered, and `TestSwitchedLoadsDoNotOverfillALine` ran over by 3.2 s.
