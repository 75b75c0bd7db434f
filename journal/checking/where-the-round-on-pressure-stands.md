# Where the round on pressure stands

This is the state after the round's first part, which closed the known wrong answers of d92c87f0 and began the rest.

## The wrong answers

Every row that had a fix to try now has one, with a test. [The known issues](../../docs/known-issues.md#wrong-answers-and-lost-data) have what remains.

| check | result |
| --- | --- |
| New seeds of false limits, breaches and jumps | 2,000, 2,500 and 2,600 passed. After the last fix of the ledger, 300, 500 and 750 more did. |
| New seeds of feeding | 2,000 were given to each of 21 searches, of which the edits and jumps take a tenth and a third. They found two bugs, now fixed. Ten seeds fail by the Sparkplug loss that leaves no gap, and three by refusals after a birth. |
| New seeds of standing decisions and alerts | 2,000 of each. Six alert histories passed only after their judge was changed. [A second reader](second-reading-of-replaced-tests.md) found that fair, made the judge stricter, and ran 300. |
| Independent tests | [The first](testing-the-closed-kinds.md) found three wrong answers, and [the second](testing-crowds-alarms-and-outlets.md) two in the new margins of alarms. |
| The earlier rounds' cases, without those of stress, at 4a0678b1 | 379 of 391 hold. Of the others, four are known issues, and eight fail their controls at d92c87f0 too. |
| The 19 cases of stress | 18 hold. `small-questions-pass-a-budget` was already outdated, and its successor holds. |

Those cases needed two upgrade steps: the column `assume` where they have credentials, and `--new-value` in six. One, `sample-in-hand-is-too-slow`, failed its control on a busy machine and held when run again.
Running them all was worth it. `cut-last-cell-moves-a-meter` showed that [a check had been deleted](../operating/stating-facts.md) which no test in the project missed, since its tests had gone with it.

## What to take up next

- **Two narrow losses remain**, both read from the code: [a breach at level 1](../bugs/two-releases-part-their-ledgers.md), and [a hold that the log cannot take](../bugs/no-inside-a-margin-after-a-crash.md).
- **Plain callers are still late in `trip`**, by 645 replies or more in [each run](../servers/a-crowd-of-queries.md#on-32-quiet-cores). Nobody has traced that yet. Collecting garbage between crowds has no proven gain.
- **A full field link** recovers in 30 s, and not 5. Letting promises lapse while it is full [made the case hold](../field/a-full-field-link.md), but broke the test of a restart.
- **A flood's answers still fall** as it grows. [The bound on a caller's rounds](../planning/bounding-a-callers-rounds.md) is only in the coordinator, and a round is still written twice.
- **An unfinished check of a limit** now gives a refusal with open bounds. The checker's yardstick would call that bad. No generated workload reads on demand yet, so settle this before one does.
- **A Go caller's context** that is a little shorter than its deadline may round to a `spent_ms` of 1, which stops the planner from waiting to save cost. That was only read from the code.
- Healing, older instants, `when_asked`, DNP3 and summaries are not begun.
