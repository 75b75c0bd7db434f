# A standby never took its station back

**Who found it.** The check of the fix for moved meters.

**How it showed.** The holder of a pair died, and all 18 sound sensors stayed unknown with the standby linked. Either the holder had restarted while the standby's link was down, or the two listed different servers.

**The cause.** A displaced process waits without end for a holder that keeps to no lease, which is right. But a holder got its lease only if one server had links to both at the right moment, and a restart dropped it.

**The fix.** A process's later starts inherit the lease. Any server that hears a standby notes that in the ledger, the holder learns it from its grant, and claims again as shared. Only then may the standby take over, since a holder that is cut off has heard nothing. `bracket process stopped` ends the pairing.

**What it costs.** A machine that once ran beside another keeps its lease through restarts, until it is stopped and an operator says so. Till then it stops polling when it is cut off. A tenure has one more field, and a holder that learns of a standby makes one more entry in the log.

**What is left.** A holder that dies before any server has heard its standby still has to be declared stopped, since it cannot be told from one that is cut off and polling. Only the standby's log names that wait.

**The tests.** `TestStandbyTakesOverFromAHolderThatRestartedWhileItWasAway`, `TestHolderLearnsOfAStandbyThatItDidNotMeetAtItsStart`, `TestOperatorsWordEndsTheLeaseOfAPairThatIsGone` and `TestStationOfAPairNeverHasTwoReadersAndIsAlwaysTakenOver`.
`TestDisplacedProcessTakesAStationBackOnlyFromOneThatKeepsToALease` got its holder without a lease from this very bug. It now gets one by the operator's word, and checks the same.
