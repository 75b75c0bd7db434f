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

**Not fixed: overload that outlasts a restart of the field.** Its finder blamed probes that are repeated however far behind their process is, and [those were withheld](bug-r3-34-needless-refusals.md) above 512 owed replies.
The real case needs a core that is just nearly full, and has since either held or failed its control, with the released program too. So a simulation now gives the field one queue of fixed speed. It showed two more ways in which the overload feeds itself.

- Twenty processes that share a queue each owe under 512 replies, so their probes are repeated.
- A longer round trip makes each probe look risky. It then leaves with two copies, which join the same queue.

`TestKnownBugOverloadOutlastsARestartOfTheField` shows the bug, and `TestFieldWithRoomToSpareRecoversFromARestart` is its control. Three cures were tried, and none was kept.

| tried | result |
| --- | --- |
| Never repeating a probe while its process owes any reply | A third of a sound site's queries stayed refused. |
| Counting a process as behind while its frames come late | No gain, on six seeds. |
| That, and judging copies only by the leg between station and sensor | An outage of about 20 s ended about 5 s sooner. Five replays with a faulty field cost 5% more on average. |

Every sensor's first probe leaves within a second, before there is any sign of a queue. So a cure probably needs a window of probes for the whole field, which was not tried.
