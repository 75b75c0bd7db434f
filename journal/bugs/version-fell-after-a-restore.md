# `version` fell after a restore, if the lost site's clock had been fast

**Found by** the check of the known issues, which said that no program could tell.

**How it showed.** A site whose clock was a day fast was restored with the right time, and no station in reach. `version` fell below one from before the backup.

**Cause.** A new cluster takes its epoch from the wall clock, and a backup held none.

**Fix.** From level 3 a backup holds its server's epoch, and the leader passes that before it makes the restore. It uses the step by which it passes an old disk's epoch.
The level is needed because the checksum covers the field, and an older release would call the file damaged. A dry run and a rehearsal pass nothing.

Versions from a founding after the last backup are still beyond help.

**Cost.** Such a restore takes one election more.

**Test.** Half the seeds of `TestRulesHoldAfterAnyChanges` begin with clocks an hour fast, and mend them at a rebuild.
