# A restore undid a move

**Who found it.** The check of the fix for [moved meters](moved-meters-gave-other-registers-values.md) left it as a lead, and the developer who took that up showed it.

**How it showed.** A station was moved to another process, every disk was lost, and a backup from before the move was restored. The new process could not reach the new servers, and went on polling. The old one got its station back, and 14 of 18 registers were answered wrongly.

**The cause.** The restored ledger had the old process as the reader. Only the field knew better, and the one that is cut off cannot say so.

**The fix.** While a process has yet to let go of moved devices, the servers tell it who waits for them. A tenure also lists the processes that had its station, and those are told whenever they link. A process keeps those heirs in its device folder until it is granted the devices again, and names them in its claims. A tenure from a backup then waits for each heir, as a move would: until it is heard to claim none of them, or an operator says that it is stopped. The refusals name the heir. No other tenure takes notice of heirs.

**What I decided against.**

- Having every restored station wait whenever a witness shows later changes would blind the site over a new token.
- A lease for every process that was given devices would last for good, since any old backup can be restored.
- Having the old process note only that it lost devices needs no message. But nothing could then end the wait by itself, or tell the operator which process to stop.

**What it costs.** One more file in the device folder of a process that has lost devices, and one more entry in the log for a move. After a restore, devices wait for an heir that is dead until `bracket process stopped` is run.

**What is left.** After an edit, as opposed to an assignment, a process that was stopped at the time is never told, and none is told of a second move. Nor is one that stays away until the disks are lost. A rollback to old disks marks no tenure as restored. Listing forerunners for each device would close the first two, and has not been tried.

**The tests.** `TestRestoreWaitsForAProcessThatWasGivenDevicesSinceTheBackup`, which also has an heir that is linked, `TestProcessLearnsWhoHasItsStationAlthoughItWasStoppedOrThatHasMovedOn`, and the case `restore-waits-for-a-later-reader`, which failed before. For sound equipment there is `TestRestoreWaitsForNoHeirThatHasGivenItsDevicesBack`. It caught a claim that went on naming an heir which its process had forgotten.
