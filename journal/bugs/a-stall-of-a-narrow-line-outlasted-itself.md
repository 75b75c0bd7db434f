# A stall of a narrow line outlasted itself

**Found by** the check of the system's limits, in two forms. **Both are open.** They are outages, and neither check saw a wrong answer.
In both, the cure for a long silence sends more than the line carries in that time, and so causes the next silence. The runs below were on a virtual machine of 32 cores that ran nothing else.

## A standby pair loses its lease again and again

**How it showed.** A pair polled 9,000 Modbus points over 8 kB/s, and needed 0.7 kB/s. After one stall of 7 s its lease ended two to five times, and answers took from 20 s to over a minute to return. A process with no standby was answered at once.

**Cause.** A station whose lease has ended reads all its devices afresh. Their health, timings, promises and rows come to about 100 kB, and the renewals wait behind that for longer than the lease's 5 s.

**The first attempt** rested on a wrong guess. A renewal may pass the ration with all its station's reports, so we had it pass as an empty frame. But a trace showed that the wave has no reports, and that no ration is in force for most of it. The servers learn of the queue only once it has been sent.

**The second attempt.** Stations whose leases had ended although answers were coming took turns to read again, with 2 ms for each sensor, and only while the server reported a queue of under 500 ms.

| site | ends of the lease, without and with turns | answered from 20 s after the stall, without | with |
| --- | --- | --- | --- |
| 12 stations of 750, on 8 kB/s | 4, 4 and 2, 3 | 21%, 58% | 53%, 21% |
| 60 stations of 100, on 6 kB/s | 5, 3 and 2, 2 | 15%, 73% | 73%, 56% |

Some answers came back sooner. But three of the four runs had not recovered wholly after 70 s, while all four without turns had. We did not find out why the last stations stayed out, so we dropped it.

**What might do.** A process could bound the bytes that it has unacknowledged while it holds a lease, by what the link has been seen to carry. That needs frames that are smaller than a station.

**Test.** The case `one-stall-blinds-a-standby-pair-for-good`, which needs quiet cores.

## Handshakes fill the line

**How it showed.** 120 field processes with credentials shared a line of 250 kB/s, and needed 155 kB/s. A stall of 8 s cost a further 33 s, against 7 s with no credentials. At 150 kB/s the site did not recover.

**Cause, in part.** A process dials a link again once a ping is 10 s old, even if it is only in a queue. A handshake takes about 6 kB, and there were 360 links.

**The attempt.** For 20 s after any round trip of over 2.5 s, a process waited a minute before it dialled again. Each row is one pair of runs. The host took much of these runs' time, most of all in the first two rows.

| line | stall | dials, without and with | seconds from the stall's start until all was answered |
| --- | --- | --- | --- |
| 250 kB/s | 8 s | 1,816 and 3,004 | 39 and 30 |
| 150 kB/s | 8 s | 4,057 and 1,684 | not within 66 in either |
| 250 kB/s | 8 s | 1,679 and 886 | 48 and 39 |
| 250 kB/s | 15 s | 1,963 and 1,082 | 39 and 39 |

So it helps a little, and is no cure: other causes still close links, and the queue takes nearly as long to go. It would also delay the repair of a link that is truly dead. We left it out, since there was no time to search its effect on healing.

**Test.** `TestKnownBugLinkThatIsOnlyQueuedIsDialledAgain`.
