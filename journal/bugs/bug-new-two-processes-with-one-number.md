# Two processes with one number

**Found by** the check of upkeep, as a replaced machine that boots again, and by our own list of leads.

**How it showed.** After `member replace` with the old machine left on, the new one was never ready. A second process with a server's `--id` went unreported, and a return from a blackout beside it took 6.5 s in place of 1.5.
With a cloned disk, and one server's `--peers` leading to the clone, that server and the clone founded a second group beside the running one.

**Cause.** Servers knew each other only by number. They kept sending to whichever address had answered, took messages from both processes as one's, and each process's connections closed the other's.

**Fix.** A greeting names the process. A server talks to one for each number, and when another calls, it looks again for the likeliest address that answers.
Of the other it heeds only a leader's call, which may say where that server now is, and word of a better disk. It reports one that stays for 5 s.

That alone did not stop the second group. A leader that hears a copy now moves that server's `holds` past it, so it counts as empty in a founding.
If the original leads, it hears no copy, but the misled server hears it, and then founds nothing with the copy until it has had a leader, or hears that the original has none.
We first left that last part out, and the attempt to break this kept a site of two down by moving its leader. `TestMovedLeaderThatHasLostItsLeadHoldsUpNoFounding`.
The next attempt stopped the original's only follower, after which the copy founded without a change that was in force. So an original that has such changes is not forgotten. `TestCopyFoundsNothingOnceTheOriginalHasChangesOfItsOwn`.

**Tests.** `TestSecondProcessWithOneNumberIsAStray`, `TestCopyOfARunningServersDiskMakesNoSecondMajority`, `TestServerTurnsFromAReplacedMachineToTheNewOne` and `TestSecondProcessWithOneNumberIsReportedAndHoldsUpNoFounding`.

**Cost.** The peer format is 5.

**Dropped.** Refusing the second process at the greeting was simpler. But a server with an old log that has reached the old machine learns the new address only from the new one, if that leads.

**Left.** A clone that starts while the original's side is out of reach is just an [old disk](bug-09-emptied-and-superseded-disks.md), and cannot be told.
