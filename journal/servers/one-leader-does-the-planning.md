# One leader holds the evidence and plans

## The problem

The starting design gave every server a full copy of the evidence, fed by the Raft log, with each answering for itself.
Three needs pulled the other way. A probe must be shared between all servers. Demand seen by any server must shape
promises. And field cost with five servers must be that of one.

## Options

| option | built | what decided it |
| --- | --- | --- |
| Every server answers from its copy | no | Probes, demand and clock bounds would each need their own protocol between servers, and a follower's copy lags by a commit just where 200 ms is tight. |
| Stations send to every server | no | Each frame would be paid for once a server. |
| The leader does all, and the others forward | yes | Sharing and equal cost follow with no further code. |

This was decided by argument, not by measurement. The price is that planning is one machine's work, and that losing the
leader always costs a resynchronisation. [Keeping evidence off the disk](evidence-off-the-disk.md) measures the second.

## Evidence is about numbered samples

The design spoke of spans of time. We store an interval for each (sensor, sample number) instead, and map an instant to one
or two sample numbers only when a round reads it. Evidence then never needs shrinking by clock doubt when it arrives, a
better round trip sharpens old evidence too, and "one probe for a sample" is a comparison of integers.

A promise ends at its first exit. So a signal proves every sample since the promise began, and neither signals nor frames
are ever resent. Any gap is repaired by one snapshot, which is also how failover and a new inventory work.

## What went wrong

The first full replay had no wrong reply, but 83 needless refusals, most of them a min refused for a whole second. We
blamed the estimate of lag. The cause was a signal that overtook the report of its own promise: the station dropped it, and
had nothing to vouch with until the next sample. Keeping that signal removed them.

Stations also went on vouching after demand had ended, 1,500 times a second on `storm`. Cancelling a standing order set its
end to "now", and a boundary in the past still came before that.

Plans were made on the promise that a sensor had pushed, not on the one that we had just offered it. The difference showed
only with the vouch, 60 to 100 ms into a 200 ms deadline.

A follower can learn of an election before the winner has begun to lead, and its queries were dropped. That surfaced as a
rolling-restart test that failed now and then.
