# The audit had lost `sampled_after` and marks of service

**Found by** a reading of the tests' history. When the audit's own sender was deleted, these two were no longer checked on real processes.

**Fix.** A workload can ask for both, and `bench` sends them. The audit now stands a sensor at its limits while it is out of service, or has no sample since a query with `sampled_after: now`, and it knows `skip_out_of_service`.
That took 25 lines. `TestRealProcessesKeepMarksOfServiceAndSampledAfter` runs such a workload through the loss of a server, and `TestDoctoredRepliesAreCaught` has a row for each rule. The product passed.

**Not restored.** Marks that change during a run, and `sampled_after` with a reply's id, are left to the simulation and the server's own tests.

**`late_at_sender` stays.** The rule of a valid run names it, only a separate witness of the highest priority can grant it, and it is published. `TestWitnessReportsItsOwnFreezeAndEndsWithItsInput` covers the witness.
