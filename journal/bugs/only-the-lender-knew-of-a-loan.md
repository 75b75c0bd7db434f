# Only the lender knew of a loan

**Who found it.** The fix for [readers that the ledger lacked](the-ledger-did-not-know-every-reader.md) left it as a known issue. It has been shown only in the simulated world.

**How it showed.** A process that started while no server could write its log was cut off. The log came back, and a server that had never heard it, or had just restarted, gave its meters to another within its lease of 5 s.

**The cause.** A loan was only in the memory of the servers that had a link to the borrower.

**The fix.** Twice a second each server tells the others how long its loans may last, and how long those that it was told of may. One that has just started, or has not heard most of them, assumes a loan for 7 s, unless another that has missed nothing tells it better. While there may be a loan, every claim but a plain restart waits 7 s.
That message is one duration and no list. It is enough because a station is no longer lent to another place than the one that had it last, or its standby. So a restart has no borrower to wait for.

**What I decided against.** Having restarts wait too would hold up every site that returns from a loss of power. A mark on the disk fails where the disk takes no write, which is the very condition.

**Wrong guesses.** A claim that had waited 2 s for anything became a borrower at once. That was harmless before, but now spread a loan that held the claim up again, so the 2 s count from when the log is first offered it.
Seed 10511 of the new search showed that a restarted server must note a borrower even while it would refuse it, so a claim now says that it has been lent. Seed 11211 showed that a server with only third-hand news must not call itself informed.

**What it costs.** While the log takes nothing, a replacement machine or a station's new process reads nothing, where it waited 9 s. For 7 s after all the servers have restarted, moves, first starts and the two halves of a standby pair wait.

**The tests.** `TestServerThatNeverHeardABorrowerWaitsForItsLease` and `TestStartElsewhereBorrowsNothing`. The search `TestNoUnitHasTwoReadersWhateverTheServersMiss` restarts servers, and has processes list only some. Without the message it fails at seed 225.
For sound equipment there are `TestRestartOfTheServersHoldsUpNoRestartInTheField`, `TestRestartOfOneServerHoldsUpNoMove` and `TestFirstStartIsLentItsDevices`.

On three real servers, these took as long as before, to within 0.3 s: a first start, a crash of the field process, a crash or a stop of everything, and a move just after one server had restarted.
