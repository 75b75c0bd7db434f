# An edit kept an alarm whose meaning it had changed

The checks of alarms, of the design and of the console found these. Region 1 inherited the hold and the acknowledgement of feeder 1. A question that was removed and added at once kept the old alarm. An acknowledgement outlasted an edit to another quantity or a higher severity. A label that became a number left the alarm `11.0` on for good, beside a new `11`.

## Cause

A change of the registry was no event for an alarm. Each server looked now and then for names that had gone, and knew a group only by its value.

## Fix

The leader puts the new counts into the log entry of the change. A removal, or another `by` or kind of question, ends the alarms. Another measure or a higher severity gives each a new hold, so it stays on, and both the acknowledgement and a `--hold` from before lapse with no further rule. The leader also tells the counts, since the log has none at level 1 and an older server skips them.
Each server's scheduler is told of every removal, so a question that returns starts afresh.

A change of the inventory is refused if it would respell a group of a standing decision.

A key with the revision that created the question was considered. An older server could not keep that revision, so it would have needed a level.

## What is left

A hold that begins in the milliseconds between the leader's look and the followers' applying of the edit is not in the entry. Nobody can have acknowledged it, and it ends at its next no.
While an older server leads, an edit keeps its acknowledgements as before.

## Tests

`TestWhatEachEditDoesToAnAcknowledgedAlarm`, `TestWhichEditsKeepAQuerysGroupsAndItsMeasure`, `TestNoGroupOfADecisionIsSpelledAnewWhenALabelBecomesANumber`, and the search in [a hold had two numbers](a-hold-had-two-numbers.md).
