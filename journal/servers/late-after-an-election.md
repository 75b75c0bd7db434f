# Late replies after an election

**Problem.** On 20 machines, `5530891` had four late replies, all from a server in its first 0.1 s as leader. They had spent up to 47 ms outside its timers, and it keeps back 25.
About 6 MB of snapshots arrive then, in the same queue as its callers' queries. Up to 32 field processes were all greeted at once.

In [the rig](../field/moving-between-links.md#the-rig), each run parted the leader and its runner-up from the rest 12 times. The table gives each run's least time to spare, and in brackets
how many of its elections had a late reply. Versions ran in turn, except that the first and fourth had one run.

| version | least to spare, ms | refusals end, ms after the fault (median) |
| --- | --- | --- |
| as it was | -35 (2) | 256 |
| every server gives up 40 ms sooner for 300 ms | -12 (2), -12 (1), 11 (0) | 303, 286, 284 |
| that, and greetings 2 ms apart | 21 (0), 21 (0), -55 (4) | 287, 288, 380 |
| the first, and the leader takes a third off its own queries | 18 (0) | 419 |
| all three | 13 (0), 14 (0), 3 (0) | 446, 452, 450 |

The machine slowed markedly during the third runs of the third and fifth rows: the median reply took up to 80 ms in place of 55.

On a quiet machine the greetings' pace is enough, and costs nothing. On the slow one only the leader's own margin kept it on time. A late reply breaks a promise, and a refusal in a fault's first second
does not, so we kept all three, with a quarter in place of the third. The price is about 0.15 s more of refusals for callers that ask the new leader itself. The Go client asks followers.
In three more runs of that form, with two elections each, the least to spare was 18 ms, against 14 before. At 30 µs a packet it was 21, 20 and 21 ms, against 3, 5 and 2.

Followers give up sooner too. Hundreds of their refusals leave at the last moment after each loss, so a caller's own stall of 25 ms made them all nearly late, as happened once on the 20 machines.
A hand-over is left alone, since it brings no snapshots and its replies must be good.

We had planned to time the leader's confirmations, and take their delay off each deadline. That shows a queue only after a delay as long as the queue, which is as long as the whole burst, so we did not build it.

**Wrong guess.** When the wider margins changed nothing, we blamed the leader's cores, and looked at its collections. The flag was simply never set on the leader, which announces itself by another path.
A table of reply times for each server showed that at once. Those runs are not in the table above.

**On 20 machines** no reply of `febeb30` was late at an election, though one had only 0.6 ms to spare. It came from the server that won, and had been sent 16 ms into the fault, before any of the wider margins applied. The Go client's refusals lasted 397 to 682 ms,
against 204 to 520, so we were wrong that only direct callers would pay. Those machines were slower too, and we cannot say how much is due to each.

**Still open.** In the rig, the leader is also late in the cold start, by up to 61 ms and with either version. On 20 machines it has not been, but had only 2 ms to spare in the last run.
