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

**Not fixed: overload that outlasts a restart of the field.** Its finder blamed probes that are repeated however far behind their process is.
It did not show in one run of the released program or two of this one, each with about three probes for each sensor where the finder saw ten. So no cure could be judged, and none was made.
