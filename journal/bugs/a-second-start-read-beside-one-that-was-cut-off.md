# A second start read beside one that was cut off

**Who found it.** The check of the fix for [moved meters](moved-meters-gave-other-registers-values.md), and then the journal itself, which admitted it.

**How it showed.** A field process lost its link, and a second started with its station. Both polled three serial lines, and a register of 300 was answered as 600. A clone of the first's disk did not even wait.

**The cause.** Silence ended a tenure. A start in another place took the station after 1 to 5 s, since the first was most likely dead. A start in the same place was taken for a restart.

**The options.** The servers see the same bytes from a dead process and from one that is cut off. So either the first stops by itself, or something else must say that it has.

| option | verdict |
| --- | --- |
| Give every station a lease. | This is the only one that needs no operator, and it would close every form at once. But a station would stop watching its limits and rates 5 s into each cut, and a link with a round trip of over 4 s would be blind. Each quiet station would speak every 0.75 s, and the return from a blackout would wait 7 s. Not built. |
| Let the second read, but outvote other replies as it does without `sole_master`. | That is only a guess, as the known issues of such sources show. |
| Wait for the operator, unless the device folder is the same. | A crash on a machine whose folder is lost or cannot be written would blind it, and a clone would still pass. |
| **The same, but a start may also prove that the other has ended.** | Built. |

**The fix.** Only evidence ends a tenure, and `go doc ./internal/model/custody` lists the four kinds.

- Each start binds an abstract socket, which the kernel removes only with its process. A later start on that machine tells the servers whether it is there, and again when it goes. That outranks the folder both ways: a crash needs no folder, and a running twin is waited for.
- A folder remembers its machine's network cards. On a machine that has none of them, it becomes a new place. A card counts only if the kernel calls its address permanent, and not if a small board's loader may have made it up.
- A start that waits is noted in the ledger, so that refusals and `bracket process list` name the wait. Before, only a standby's log did.
- A claim becomes a tenure only if its process has spoken in the last 2 s. Otherwise the lingering link of a dead process undid the operator's word.

**Three more that this turned up.** A rival's 7 s counted from its own claim, even if the holder got its lease later. They now count from the holder's last claim. A lease that was inherited began when the grant arrived, however late. The grant now waits until the process says that it has one.
And a process lost all its leases whenever its list of stations changed, while the ledger still had them.

**Wrong guesses.** I first began a rival's 7 s only once nothing else stood in its way. Seed 30105 of the search of pairs then added the 4 s for which a dead clone's link lingers.

**What it let me delete.** Both waits for an unleased rival, and remnants, which were the moved devices of a tenure that had been taken over.

**What it costs.** A machine that replaces a dead one, without ever having run beside it, reads its Modbus units and RTUs only after `bracket process stopped`. So does a disk that is moved to other hardware after a crash, and a machine that replaced another since a backup that is then restored. A paused process holds its station until it wakes or is killed.
A restart after a crash or a reboot takes as long as before: 1.8 to 2.8 s to read 18 registers on three slow lines, in both builds. The restart of a pair's holder takes one more round trip and entry.

**What is left.** A clone that sees no card, or the same address, still passes for a restart if its twin is not linked. A list of the folder's starts would catch one that was cloned while it was off, but not a snapshot of a running machine.

**The tests.** `TestSecondStartWaitsForOneThatIsCutOff`, `TestStartOnTheSameMachineWaitsJustWhileTheOtherRuns`, `TestClonedDiskIsAnotherPlaceButAChangeOfCardsIsNot`, `TestLingeringLinkDoesNotUndoTheOperatorsWord`, `TestRivalWaitsForTheWholeOfAFirstLease`, `TestGrantThatIsHeldUpBeginsNoLease` and `TestOnlyASharedStationStopsPollingWhenNoServerHearsIt`. For sound equipment there is `TestRestartOfAMachineAfterACrashNeedsNoOperator`.
`TestNoUnitHasTwoReadersWhateverStartsOrMoves` is a new search with a gateway, leases, machines that restart, and several starts of one name. The old rule fails on its third seed.
On real processes there is the case `second-start-waits-for-one-that-is-cut-off`. It was also run with a boot id and a card of its own for each process.
