# A server that missed an edit ended an alarm

**Found by** [the round's last seeds](../checking/the-last-seeds-of-the-bug-round.md), in history 94000000 of the search of the alert rules.

**How it showed.** On a site at level 1, an alarm was on, and its query was edited while a server was away. The group went on holding, and then lost all its sensors. When the server returned, it ended the alarm. That is an all-clear which nothing had shown.
It happened on all ten sites of a test that does just that, and on none at level 2. The release has the same rule.

**Cause.** A reply that lacks a group ends its alarm only if the query is another than the last that had the group. The returning server still had the earlier query for it.
From level 2 the log tells it of the later one. At level 1 the other servers repeat that every 2 s, but a word with the same count was ignored.

**Fix.** Where the log takes no alarms, such a reply ends the alarm only after 4 s. If another server tells meanwhile that this very query had the group, the alarm stays on.

**Cost.** At level 1, an edit that leaves out a group ends its alarm at the first reply that comes 4 s or more after the first without it. Nothing changes from level 2, and no message changed.

**What is left.** From level 2 nothing waits, so the alarm still ends if the log takes the edit and then nothing more until the server is back. `TestKnownBugServerThatMissedTheLastEditOfAStuckLogEndsTheAlarmOfAnEmptiedGroup` shows that. The same wait would cure it, but would delay such ends on every site, and we did not make that change in the round's last hour.
By our reading, the alarm is also still ended by a server that has not been upgraded, or by one that hears for 4 s from none which saw the group under the new query.

**Tests.** `TestServerThatMissedAnEditEndsNoAlarmOfAnEmptiedGroup` failed before, as did that history. `TestQueryThatLacksAGroupEndsItsAlarmAtEachLevel` guards the ends that are owed.

**A last tester found a cost.** At level 1, if the group has lost its sensors and the query is edited and edited back within those 4 s, the alarm stays on. That has no test. We kept the fix, since a false all-clear is worse.
