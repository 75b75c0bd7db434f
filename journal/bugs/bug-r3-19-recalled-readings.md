# A reading that only one disk had kept came back late, or not at all

**Found by** the check of what this journal admits. After two servers had founded a group on old disks, the third returned with a reading outside the limits.
The others denied it for 300 ms more. If the limits had been widened meanwhile it was dropped, and narrowing them again did not bring it back.

**Cause.** A recalled breach went only into its server's own store. The store drops a stretch that its limits hold, and waits before it passes anything on, since the leader has usually seen the same frames.

**Fix.** Recalled breaches join the [unlogged ones of the site's node](bug-r3-02-false-rates-and-limits.md#a-divided-site-denied-a-reading-that-it-could-not-store). Those are told to all servers at once, before this one is ready, and are proposed whatever the limits are.

**Tests.** `TestRecalledBreachIsKnownToAllBeforeItIsLogged` and `TestRecalledReadingIsLoggedAlthoughTodaysLimitsHoldIt`. It costs nothing.
