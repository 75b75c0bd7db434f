# A rate or a limit that was known to be false was still relied on

**Found by** the record of the core, the check of the feed, and the check of the partitions. A sum that was never above 120 was answered as 220, and one that was never under 900 as 100 to 600.

**The rule** is that each instant is judged by all that is known of it. The store kept only a sensor's present limits and its latest read, and applied both to any instant.

| how it showed | cause |
| --- | --- |
| A load that moved between two meters was counted twice. | A read with a broken rate stood for as long before it was made as after. |
| A cached answer of 20 s ago was given as the present. | A broken rate still bounded the age of a read. |
| A second try denied an excursion that had just ended. | Old limits were written into earlier samples' cells. Live sensors have none, and the next narrowing overwrote them. |
| By reading: a waiting query used a rate that had broken meanwhile. | A round reads again only the parts that await something. |
| By reading: a vouched sample stayed narrow. | A band is narrowed by the rate when it is stored. |
| By reading: a bad sample in an excursion stood at the declared limits. | It came in one report with the value that ended the excursion. |

**Fix.**

- A sensor keeps its former limits for 5 s, each with its end. `View.Limits` gives those of an instant, and the writing into cells is gone.
- A live sensor keeps its recent reads. Without a trusted rate a read is like a periodic sample: it counts from when its station had it, and only if it is as fresh as a sample must be. A round moves to that time.
- Losing trust in a rate widens the vouched samples. That, and any widening of limits, makes the rounds over that station tally again.

**What was rejected.** The tried fix gave the limits before a read was asked for. But a slow request reaches its device later than that, so a narrower window of double counting remained.
Keeping only the latest read would have let a quick sensor undo a round that waits for a slow one, again and again.

**Tests.** In `internal/engine/node`: `TestReadWithABrokenRateSaysNothingOfAnEarlierInstant`, `TestBrokenRateDoesNotBoundTheAgeOfARead` and `TestWaitingQueryDropsARateThatBreaksMeanwhile`.
The last passed on the old code at first, since both its sensors were in one part. In `internal/engine/evidence`: `TestEarlierInstantKeepsItsLimitsHoweverOftenTheyNarrow`, `TestBadReadingBeforeTheEndOfAnExcursionIsPartOfIt` and `TestBrokenRateNoLongerNarrowsABand`.

**Cost.** A query that must read a sensor with a broken rate takes one more barrier. Such a sensor stands at its limits while its values are older than its heartbeat, or three periods, until its rate is corrected.
Each live sensor keeps 64 bytes for each read of the last 5 s.

## A divided site denied a reading that it could not store

With every disk full, a partition left a sensor's limit open, but its stand-in knew only the log. A hurried query, or the loss of that partition, then fell back to the declared limits.

The site's node now keeps every breach that its server knows and the ledger lacks. Its partitions give it theirs, and it tells the other servers, which needs no disk. Stand-ins and stores leave that side open until the ledger has it, or a value ends it.
This replaced three separate paths: for a sensor that left its partition, for a recalled ledger on a divided site, and for one on a whole site. It also serves [narrowed limits](bug-r3-16-narrowed-limits-deny-a-reading.md) and [old disks](bug-r3-19-recalled-readings.md).

The message is sent at once, but is not part of a barrier. So for about one trip between servers after a reply has shown an open bound, a stand-in on another server may not have it. Holding the reply back would have made every partition wait for the site's node.
The test is the [search of false limits](searching-false-limits.md).
