# An RTU's groups were timed and rested as one

**Found by** the tester of the field's edge.

**How it showed.** An RTU with no originator address, read in four groups of 160 ms, got a marker before each although they did not fit in its second. Most sums were refused.
And a group that an RTU had stopped answering held the line for 15 s at every try, so a sound RTU beside it had 13% of its queries answered.

**Cause.** All of an RTU's interrogations were one part of the line. Only the last group's time was counted, and each group's answer wiped another's failure.

**Fix.** Each group is a part. The room for checks is the sum of each subject's share of its own period (`iec104/load.go`). It goes by the quicker of two replies, so one stall does not turn the checks off.
The same tester's `marker-counted-twice-lets-an-old-reply-pass` was the [check that counted its own time](bug-r3-12-held-up-scada-reply.md).

**Tests.** `TestEveryReadingHasAMarkerIfAllOfThemFit` had 80 markers too many. `TestIgnoredGroupTakesLittleOfTheLine` had 38 samples in 600 s.

Points that are read on demand also counted as if they were read in each period. Asking for 25 of them once turned the markers off, and an old reply passed (`idle-points-switch-markers-off`). They now count for nothing, as `TestPointsOnDemandLeaveRoomForMarkers` checks.

## A dead RTU's groups then held its line

**Found by** the tester of that fix (`dead-rtus-groups-blind-its-gateway`). Beside a dead RTU with 8 groups, a sound one had no query answered for minutes.

**Cause.** Each group had a whole wait at its first failure, and then its own rest of at most a minute. Only a missed marker rested the RTU.

**Fix.** Once one group is silent, the others get a short wait for their confirmation. The failing groups also share one rest, until the RTU answers anything.
A group that answered last time never shares it. One that has waited a minute for each failing part is tried anyway, so an ignored group cannot take every turn.
The wait for an ignored marker no longer counts as the time of an answer. It had made every later try take 20 s.

**Tests.** `TestDeadRTUTakesLittleOfTheLineHoweverManyGroupsItHas` had as few as 98 samples in 600 s. `TestIgnoredGroupsDoNotKeepASoundOneFromReturning` guards the other side, and passed before too.

**Cost.** If an RTU comes back but still ignores one group, its other groups can take a minute for each failing part to return.
