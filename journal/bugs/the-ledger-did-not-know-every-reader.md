# The ledger did not know every reader

**Who found it.** The check of the fix for [moved meters](moved-meters-gave-other-registers-values.md) listed three forms. None had been shown.

**How it showed.** In each, a process was cut off and its meters were moved to another, which did not wait. Of 18 registers on real processes, these were answered wrongly:

| form | before | after |
| --- | --- | --- |
| The edit also spelled 127.0.0.1 as `localhost`. | 3 | 0 |
| The old process ran the last release, and was away when the site was raised to level 3. | 13 | 0 |
| It had started while the server's disk was full. | 5 | 0 |

**The cause.** A move waits for the readers that the ledger has, and the ledger took what it lacked for free.

**The fix.** The ledger now errs towards a reader, and one that it cannot have keeps to a lease.

- An edit that takes a device from its reader leaves the ids of its sensors in the tenure. The device then also counts under whatever address those have later, even after a retirement.
- The raise to level 3 gives each station a presumed tenure. Its process takes that over, or ends it, when it is first heard.
- A claim that the log does not take is only lent. The process first says that it keeps to a lease, and drops that once the claim is recorded. A server that has heard of a loan has other claims wait for 7 s, even after the log has come back.

**What I decided against.**

- Keeping every sensor's id in every tenure would add 8 bytes a sensor to the log at each restart. Noting them at the edit costs nothing until then.
- Making a new device wait for any stale one with its unit number would let one dead machine block the whole site, since most units are number 1.
- Lending nothing is simpler, and has no gap. But a process that was stopped, and started again while the disks were full, would be blind for as long as they stayed so.
- Presuming a reader for a station that is new at level 3 would make a misspelt station wait for a process that never ran.

**Wrong guesses.** At first only a restart after a crash was lent its devices at once. One after an orderly stop then took 12.8 s on a full disk, against 3.8 s. It now takes 4 to 5 s.

**What it costs.** While the log takes nothing, a process that has started since stops polling when it is cut off, and a first start or a start elsewhere waits 7 s longer. A meter that is really replaced as it moves waits for an old process that is away. So does a station that nobody hosted before level 3. An edit compares the sources of the stations that are being read, in the partitions that it changes.

**What is left.** A move that changes both the ids and the address has the same bytes as the retirement of one meter and the addition of another. Making those wait would block every new meter for any process that is away.
A server that never heard a borrower does not wait for the last 5 s of its lease. Passing loans between the servers would narrow that to one that restarts.
A start beside a process that has been away since before level 3 is taken for its upgrade, since the last release left nothing to tell them apart.

**The tests.** `TestMoveWaitsAlthoughItsAddressIsSpelledAnew`, `TestMoveWaitsForAProcessThatHasBeenAwaySinceBeforeTheLedger`, `TestOnlyASiteThatWasReadWithNoLedgerPresumesAReader`, `TestDevicesThatWereTakenWithNoRecordAreLetGoBeforeAnotherReadsThem` and `TestBorrowerThatNoServerRemembersIsWaitedFor`. For sound equipment there are `TestBorrowerKeepsToALeaseOnlyUntilItsClaimIsRecorded` and `TestRestartIsGrantedItsDevicesWhileTheLogTakesNothing`.
Without each part of the fix, `TestNoUnitHasTwoReadersWhateverStartsOrMoves` fails within 50 seeds. The exception is a borrower's lease, which only its own test holds. On real processes there is the case `move-with-a-new-spelling-waits`.
