# A meter that needs a pause stayed unknown after one lost reply

**Found by** the attempt to break the last device fixes. [Discarding the first reply after a silence](bug-new-late-and-cached-device-values.md) had brought it in.

**How it showed.** A Modbus TCP meter ignores a request within 150 ms of its last reply. After one lost reply it was answered in 0% of queries, for good.

**Cause.** The repeat of the discarded request came about 65 ms later. The meter ignored it, which counted as another silence, so each period went the same way.

**Fix.** The repeat waits at least 250 ms, and four times as long after each one that goes unanswered, up to `--wait`.

**Test.** `TestUnitThatNeedsAPauseIsReadAgainAfterALostReply`. The case that showed it is answered in 100% again.

**Cost.** A unit that returns holds its line for 250 ms, where it was 25 ms and twice its usual reply.

**Rejected.** Leaving the repeat to the next period: a unit with several blocks is asked for the next at once, and a read on demand would be refused.

## Three more from the same change

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A unit that was late and then slow still gave one meter another's value | The pause was twice the unit's speed from before the trouble | It lasts as long as the gateway took to say exception 11 | `TestLateReplyAndThenASlowOneCrossNoValues` |
| One block that always got exception 11 stalled its gateway for 5 s at a time | The pause counted as the unit's slowness, and so doubled each time | Only the repeat is timed | `TestPauseAfterABlockThatIsNeverAnsweredDoesNotGrow` |
| A healthy toggle that was read on demand was mostly unknown, as was a counter that counts down at each 0 | Two equal reads far apart passed for a toggle that had stopped, and going round was learnt only upwards | A toggle has stopped once it was watched for a whole beat. Either direction is learnt | `TestToggleThatLooksStillBetweenRareReadsLosesNoBeat`, `TestCounterThatGoesRoundThroughZeroBeatsThere` |

`TestToggleThatStoppedIsNotRevivedBetweenRareReads` guards the other side. Each exception 11 from a unit that goes on answering now holds the line for twice as long.

**Tried and failed.** A gateway that says nothing shows no limit. A pause of 1 s after each timeout let an ignored block take more than its tenth of the line, and kept a connection that was one reply behind
from recovering in time. So there the pause stays at 250 ms. A reply that comes after the pause has the bytes of the next request's own.
