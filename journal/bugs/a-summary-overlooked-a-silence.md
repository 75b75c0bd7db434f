# A summary overlooked a silence

**Found by** the check of a shift's alarms, and the check of what the journal admits.

**How it showed.** The servers were away for 12 to 30 s, in which the load passed its limit. The summary was `complete`, and said `ever: no`. It took a question with an age, or a later edit to a longer period.

**Cause.** One allowance judged every pause between two instants. It came from the question as it is now, and included the whole of its age.

**Fix.** Each record keeps its question's period, and each pause is judged by the reply before it. A reply with an age counts at the time when it left. A time that begins with a pause of over 2 s is judged by the last reply before it, which is read for that.

**A further form.** The new search found that a later edition with a greater age can speak of the time, and leave after the summary has stopped reading. It now reads as far as any edition could reach. Gaps there count only if such an edition is seen.

**Cost.** Up to two more short searches of each record. Records of earlier releases open as before, but have no period, and are judged by the shortest. So a question that is asked less often than every few seconds has silences in the time before the upgrade. Taking the present period would have kept the bug. The same goes for the part of a server that has not been upgraded.

**Tests.** `TestASilenceIsFoundWhateverTheAgeAndLaterEdits` also demands a complete summary when nothing is missing. The others are `TestARecordWithNoPeriodIsJudgedByTheShortest` and `TestASummaryKnowsThePeriodThatItsQuestionHad`.
