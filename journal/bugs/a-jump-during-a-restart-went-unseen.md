# A jump during a restart of the whole site went unseen

**Who found it.** The check of the known issues, which listed it as what no program could tell.

**How it showed.** A meter with a `max_rate` of 1 was answered as 100, and after an orderly restart of everything as 800. Its rate stayed trusted, so once silent it was given as 789 to 811.

**The cause.** A sensor's last reading was only in the memory of its station and of the servers.

**The fix.** A field process saves the last reading of each sensor that has a rate, as it ends and every ten minutes. The next start takes it as the beginning of that sensor's trail, so the usual check finds the jump.

**What it costs.** Only the wall clock outlasts a process. A machine whose clock stands still while it is off can take a true movement for a jump. That raises an alarm and widens replies, but gives no wrong one. After a crash the reading is up to ten minutes old, and shows only a larger jump.

**The tests.** `TestJumpAcrossARestartIsFoundUnlessTheTimeExplainsIt`, `TestLastReadingOfASensorWithARateOutlastsItsProcess` and known/mended/jump-during-a-planned-restart-goes-unseen.case.

## After a power cut

**The check of the later fixes** killed the processes 10 s after their start, and the same jump went unseen. Readings were first saved after ten minutes, which the manual did not say.

**The fix.** A process now saves within 2 s after it first reads a sensor, which covers a sensor that is added later, and a site that loses power again and again. While first reads keep coming, each wait is twice the last, up to ten minutes. So a flash disk takes about one more write for each start or change of sensors, on top of 144 a day, and about ten more for a long run of them.

**What is left.** A saved reading can still be ten minutes old, and excuses what `max_rate` allows in that time. Only a write for each reading would end that, which a flash disk would not bear.

**The tests.** `TestFirstReadingIsSavedWhileItsProcessRuns`, `TestEachStartHasAFirstReadToSave`, `TestSavingsOfReadsSpareAFlashDisk` and `TestKnownBugJumpDuringAPowerCutIsExcusedByTheTimeSinceASaving`.
The later fix in [A saved reading was ten minutes old](a-saved-reading-was-ten-minutes-old.md) replaced these.
