# A clone passed for a restart

**Who found it.** The fix for [a second start](a-second-start-read-beside-one-that-was-cut-off.md) left it as a known issue.

**How it showed.** A field machine's disk was copied, and the machine restarted. It was later cut off, and the copy started with the same network cards. Both polled three serial lines, and 11 of 18 registers were answered wrongly.

**The causes.** Only a network card told a clone from its original, and a container sees none. And only a server with a link to the first machine asked it whether it still ran, although any one server can grant a claim.

**The fix.** A device folder lists its last 256 starts. A start passes for a restart only if its folder has the holder's, so any copy from before the holder began is another machine, as a template or a cold spare is. The servers also tell each other of each start that links, and of a twin that answers.

**One more from the leads.** A holder that restarted just as its standby first returned waited for its own dead start, since a start that has met a rival may have met its twin. It now passes if the ledger has a standby in another place.

**What it costs.** One synced write at each start. On a site of several servers, the restart of a crashed machine waits until 1 s after it has linked, as it did when its old link lingered. A field machine that is put back from a snapshot after a crash needs `bracket process stopped`, if it has restarted since that snapshot.

**A wrong guess.** I first marked the tenure as a pair of clones whenever such a copy took it. The real case then found that the copy could not restart.

**What the check of this fix found.** That second's wait let a new standby displace a restart before the ledger had it, and the standby then waited for the dead start for good. Any linked start that shows another's end now does so for all. `TestNewStandbyDoesNotWaitForAStartWhoseMachineHasRestarted` failed before.

**The tests.** `TestCloneOfAnEarlierDiskWaitsForItsTwinThatIsCutOff`, `TestCloneWaitsForItsTwinThatOnlyAnotherServerHears`, `TestHolderThatRestartsAsItsStandbyFirstReturnsDoesNotWaitForItself` and the case `clone-of-an-earlier-disk-waits` each fail without their part. For sound equipment there are `TestFolderLacksNoneOfItsOwnStarts` and `TestRestartOfAMachineAfterACrashNeedsNoOperator`.

**What is left** is a copy that was made while the holder ran, and starts while that is cut off. [Nothing affordable can tell it](a-process-that-is-cut-off-must-go-on-polling.md).
