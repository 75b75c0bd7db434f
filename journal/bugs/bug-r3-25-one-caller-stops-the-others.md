# One caller's work stopped the answers for all

**Who found it.** The checks of questions and under stress.

**Standing rankings blinded every alarm.** Results of several megabytes went into the same posts as decisions. A slow post looks like silence, and silence has everything sent again. The limits counted only groups.
Long lists now wait for a turn, at 10 MB a second to each peer, while short results go at once. One question's lists are limited to 2 MiB, so that no one post is slow, and all together to 16 MiB.
Limits alone would not do, since a restore or a later inventory can pass the total. The posts' format is unchanged.
The tests are `TestLongListsNeverFillOnePost` and `TestStandingQuestionsAreBoundedByTheirListsAndTheirWork`.

**Slow patterns made each edit take 15 to 23 s.** Stored questions were resolved with no limit, under the lock of all changes.
An edit now skips those whose columns it leaves alone. A question's work is counted in steps and kept with its selection, so a warm cache cannot hide it, and that is limited for each question and each operator.
A slower one that is already stored is still asked, but edits no longer protect it.

**Exact sums starved another caller.** A scaled term in big numbers was counted as one sensor read, so the planner seldom paused. It now counts as 20 for each sum.
The other caller's refusals fell from 42% or more to 1 of 235 in the first run. A coordinator that stands in for a lost partition does that work in portions, so its first such verdicts may be refused.
The test is `TestExactSumOfScaledTermsPausesByItsWork`.

**A patch with 200,000 empty columns held the lock for a minute.** Each row walked them all. They are now dropped once, with the header (`TestRowsDoNotWalkEmptyColumns`).

**Overload outlasted a restart of the field.** Its finder blamed probes that are repeated however far behind their process is, and [those were withheld](bug-r3-34-needless-refusals.md) above 512 owed replies.
The real case needs a core that is just nearly full, and has since either held or failed its control, with the released program too. So a simulation now gives the field one queue of fixed speed. It showed two more ways in which the overload feeds itself.

- Twenty processes that share a queue each owe under 512 replies, so their probes are repeated.
- A longer round trip makes each probe look risky. It then leaves with two copies, which join the same queue.

Three cures were tried first, and none was kept.

| tried | result |
| --- | --- |
| Never repeating a probe while its process owes any reply | A third of a sound site's queries stayed refused. |
| Counting a process as behind while its frames come late | No gain, on six seeds. |
| That, and judging copies only by the leg between station and sensor | An outage of about 20 s ended about 5 s sooner. Five replays with a faulty field cost 5% more on average. |

We then counted the reports that join the queue in the first four seconds of probing after the restart. There are 2,000 sensors, and a report takes 3 ms.

| | before | now |
| --- | --- | --- |
| first probes | 2,000 | 2,000 |
| repeats | 3,267 | 74 |
| copies | 2,372 | 431 |
| frames sent again | 854 | 0 |
| the longest queue | 22 s | 6.5 s |

The second column was counted before the three guards below were added. Snapshots and expired bands were wrong guesses: there was one snapshot for each station, and no band expired on the way.

The cause was that each process was judged alone. Few of its messages get through a long queue, so its round trip was learnt seconds late. Meanwhile, lateness called for four remedies that all add reports.
One was a surprise: a server called each late process over, and it then sent its last second of frames again. With the other three stopped, that alone doubled the queue.

The store now measures one wait for the whole field: the age of the newest frame from any station. Calls allow for it. Above 250 ms plans do too, and copies, repeats and most renewals stop.
Three guards keep sound equipment read. A process that is prompt itself is exempt, a probe is repeated once the queue has passed it, and the wait is forgotten when frames stop. No window of probes was needed.

| a report takes | nine in ten are answered again, before | now |
| --- | --- | --- |
| 2 ms | 25 s after the restart | 5 s |
| 3 ms | not in 35 s | 10 s |
| 4 ms | not in 35 s | 25 s |

Those are in steps of 5 s, on two or three seeds. The slow end at 4 ms is still open, as `TestKnownBugOverloadOutlastsARestartOfTheField`, and we did not trace it. Bands that were all made in one second also end close together, which may be why.
The test is `TestOverloadEndsSoonAfterARestartOfTheField`, with `TestFieldWithRoomToSpareRecoversFromARestart` as its control. The case on real processes was not run again, for want of a quiet core.
