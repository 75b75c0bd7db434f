# A meter that needs a pause stayed unknown after one lost reply

**Found by** the attempt to break the last device fixes. [Discarding the first reply after a silence](bug-new-late-and-cached-device-values.md) had brought it in.

**How it showed.** A Modbus TCP meter ignores a request within 150 ms of its last reply. After one lost reply it was answered in 0% of queries, for good.

**Cause.** The repeat of the discarded request came about 65 ms later. The meter ignored it, which counted as another silence, so each period went the same way.

**Fix.** The repeat waits at least 250 ms, and four times as long after each one that goes unanswered, up to `--wait`.

**Test.** `TestUnitThatNeedsAPauseIsReadAgainAfterALostReply`. The case that showed it is answered in 100% again.

**Cost.** A unit that returns holds its line for 250 ms, where it was 25 ms and twice its usual reply.

**Rejected.** Leaving the repeat to the next period: a unit with several blocks is asked for the next at once, and a read on demand would be refused.
