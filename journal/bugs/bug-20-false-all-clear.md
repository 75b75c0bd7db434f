# Alarms that ended, or began again, with no "no"

**Found by** the check of a control-room shift, and the check of the connectors.

| it showed as | cause | fix | test |
| --- | --- | --- | --- |
| `BracketQuestionHolds` ended when a feeder's meters were taken out or retired. | The group left the reply, and so `/metrics`. The rule kept a vanished group only while another was unanswered. | A result carries the groups whose last verdict was yes, and shows them as `unknown`. The rule keeps an alert until that group says no, for as long as the question exists. | `TestAGroupThatLosesItsSensorsWhileYesIsUnknownUntilItSaysNo`, packaging/testdata/alerts_test.yml |
| One return in ten from a 6 s pause began `for_ms` again everywhere. | The scheduler took its peers for lost and itself for settled, asked every question, and posted its own `no_quorum` as the newest result. | A gap between ticks starts the settling again. A `no_quorum` is no result, and leaves the question due. | `TestAnAlarmHoldsThroughThePauseOfEachServer`, `TestALackOfQuorumAtOneServerEndsNoRun` |
| With a target label named `group`, a failed meter ended the alert. | Prometheus renames Bracket's label to `exported_group`, so the rules merged all groups, and `max` prefers 0 to NaN. | A recording rule puts the name back where `group` is the target's own. | packaging/testdata/alerts_test.yml |

The scheduler alone would not do for the first: its memory ends with a restart of all servers, and Prometheus's does not.
Adding `exported_group` to each `by` was the first idea for the third. It splits an alert by the targets' own groups, and one for a site that is gone would never end.

**Cost.** An alert for a feeder that is retired for good lasts until its question is removed. The message between servers gained a field, so results are not shared between old and new servers.
