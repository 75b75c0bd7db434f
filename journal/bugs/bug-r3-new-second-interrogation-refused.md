# A second interrogation blinded a busy RTU

**Found by** the tester of the [check for a waiting reply](bug-r3-12-held-up-scada-reply.md).

**How it showed.** An RTU with no originator address and no group 16 refused any interrogation within 100 ms of the last. None of its queries was answered.

**Cause.** The check passed over the first reply and asked again at once. The refusal failed the reading, every time.

**Fix.** The station pauses and asks again, for up to `--wait` (`iec104/busy.go`), so such an RTU keeps its check. If two pauses in a row leave no room in the period, the check is left out for 256 readings.
The test also found that a refusal left its debt for good if another master's confirmation had crossed the request. It is now withdrawn.

**Test.** `TestRTUThatIsBusyAfterEachInterrogationIsRead` had refusals in place of values.

**Cost.** A few refused requests in each period. An RTU that stays busy for most of its period loses a few samples at the start, and one or two in 256 later.

**Left** (by reading). An RTU that drops the second interrogation without refusing it gains a debt at each try, and is not read.

## An RTU that drops it

The station now learns a pause from the first such drop, and keeps it in the RTU's record (`iec104/pace.go`). The dropped request stays owed, so each reading takes two requests with that pause between them.
A silence is put down to chance if the RTU has answered as soon before, unless it soon repeats. `TestRTUThatDropsASecondInterrogationIsRead` had no value in any reading.

This was taken for a regression, but the last release does not read such an RTU from a fresh start either. It also asks twice on a new connection.
Withdrawing the dropped request was argued, and rejected: a converter may only be late with it, and every later value would then be a period old.

An RTU that is busy for over a third of its period is read only every few periods. One that is busy for longer than `--wait` is not read (`TestKnownBugRTUThatDropsInterrogationsForLongerThanTheWaitIsNotRead`).

Only a drop of what the RTU has just answered counts, since an ignored group would otherwise teach a pause (`TestIgnoredGroupBringsNoPause`).

## After a marker

The tester of the connectors found two more RTUs that were never read.

One refused the interrogation that followed its marker, and each try began with a marker. It now gets the same patience, for at most half a period or 1 s (`TestRTUThatIsBusyAfterAMarkerIsRead`).
A group that is refused for good holds its line for that long at each try. An RTU that drops that interrogation silently is still seldom read (`TestKnownBugRTUThatDropsTheInterrogationAfterAMarkerIsSeldomRead`).

The other refused group 16 and then terminated it too. No ledger listed that termination, so each routine marker renewed the doubt that it was sent to end.
A marker's termination that comes straight after its refusal is now ignored (`TestRTUThatEndsTheMarkerWhichItRefusedIsRead`).
