# A second interrogation blinded a busy RTU

**Found by** the tester of the [check for a waiting reply](bug-r3-12-held-up-scada-reply.md).

**How it showed.** An RTU with no originator address and no group 16 refused any interrogation within 100 ms of the last. None of its queries was answered.

**Cause.** The check passed over the first reply and asked again at once. The refusal failed the reading, every time.

**Fix.** The station pauses and asks again, for up to `--wait` (`iec104/busy.go`), so such an RTU keeps its check. If two pauses in a row leave no room in the period, the check is left out for 256 readings.
The test also found that a refusal left its debt for good if another master's confirmation had crossed the request. It is now withdrawn.

**Test.** `TestRTUThatIsBusyAfterEachInterrogationIsRead` had refusals in place of values.

**Cost.** A few refused requests in each period. An RTU that stays busy for most of its period loses a few samples at the start, and one or two in 256 later.

**Left** (by reading). An RTU that drops the second interrogation without refusing it gains a debt at each try, and is not read.
