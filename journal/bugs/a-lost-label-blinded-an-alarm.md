# A lost label blinded an alarm

**Found by** the check of the record and the registry, on real processes. The release has it too.

**How it showed.** A file whose heading `feeder` was mistyped was applied, and so was a backup from before that column. `sum(load) by (feeder) > 100` then had the problem `unknown label`, and an overload raised no alarm.
A mistyped quantity did the same, as did a label that was only in `show`, and a move of the last sensor of one sum among several.

**Cause.** A question may lose all its sensors, since retiring them is an ordinary change. The check took three codes of mistake for that, and never looked whether the sensors had gone.

**Fix.** A change that takes a question's label or quantity from the site is refused while any sensor that the question took is still there.

**Undone.** We first also refused a change that emptied one sum among several. The check of edits showed that this refused an ordinary switching, which an operator could not get past if the question was someone else's.
The stale labels then misled every other alarm, which is worse than one that shows itself as unknown. So that form stays.

**Cost.** Such a question must be edited or removed before a deliberate renaming.

**Tests.** `TestFileKeepsTheNamesOfAStandingQuestionWhileItsSensorsStay` also has the changes that must still be taken. `TestEditKeepsWhatAStandingQuestionMeans` has the switching that empties a sum.
