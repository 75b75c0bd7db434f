# An alert outlasted a question that was replaced just after a hold

**Found by** the search of random histories for the alert rules, at seed 1024. `BracketQuestionHolds` went on firing for a question that was no longer a decision.

**Cause.** The rules look back a minute for a hold, but took its question's digest only from current samples. A hold whose samples ended before the rules ran had no digest, so no replacement could end it.

**Fix.** The rules look back as far for the digest. That costs one more subquery, and one more gauge for each group that has held.

**Test.** `TestAlertEndsIfItsQuestionIsReplacedBeforeTheRulesRun`.

**Still open.** In seeds 1002 and 1022 the question is replaced twice within seconds. A server then shows a brief no that never reaches the rules, and the alert lasts until the next no. The cause is not known. `TestKnownBugAlertOutlastsANoAfterQuickReplacements` expects that failure.
