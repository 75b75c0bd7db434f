# A jump during a restart of the whole site went unseen

**Who found it.** The check of the known issues, which listed it as what no program could tell.

**How it showed.** A meter with a `max_rate` of 1 was answered as 100, and after an orderly restart of everything as 800. Its rate stayed trusted, so once silent it was given as 789 to 811.

**The cause.** A sensor's last reading was only in the memory of its station and of the servers.

**The fix.** A field process saves the last reading of each sensor that has a rate, as it ends and every ten minutes. The next start takes it as the beginning of that sensor's trail, so the usual check finds the jump.

**What it costs.** Only the wall clock outlasts a process. A machine whose clock stands still while it is off can take a true movement for a jump. That raises an alarm and widens replies, but gives no wrong one. After a crash the reading is up to ten minutes old, and shows only a larger jump.

**The tests.** `TestJumpAcrossARestartIsFoundUnlessTheTimeExplainsIt`, `TestLastReadingOfASensorWithARateOutlastsItsProcess` and known/mended/jump-during-a-planned-restart-goes-unseen.case.
