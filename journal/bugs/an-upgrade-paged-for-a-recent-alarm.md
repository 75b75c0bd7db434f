# An upgrade paged for an alarm that had lately ended

**Found by** the check of the fixes to alarms.

**How it showed.** An alarm ended, and its server was upgraded from d92c87f0 half a minute later. The alarm then paged as critical, while its state was `no`.

**Cause.** That release gave no counts, so the rules take any count that is new and even for a hold that they missed. An earlier fix hid only the ends whose hold was over ten minutes old.

**Fix.** No end from that release is news. Its file is told from a later release's by the time of the hold, which only those round. Each server numbers such an end for itself, so a greater number would have been news to the others once it was told. An end that is told now says whether it is old.

**Cost.** A hold that began and ended between the last scrape and that upgrade fires no alert.

**Test.** `TestAnEndFromAReleaseWithNoCountsIsNeverNews`.
