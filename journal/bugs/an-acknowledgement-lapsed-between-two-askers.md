# An acknowledgement lapsed between two askers

**Found by** the search of [a hold's numbers](a-hold-had-two-numbers.md), in about one seed of a thousand.

**How it showed.** Two servers asked a question at once, just as its alarm began to hold. The hold was shown with one number, acknowledged, and then given a greater one, so its acknowledgement lapsed. The same race can refuse `ack --hold` as being for another hold, which one test met on starved cores, although that was not traced.

**Cause.** A voter that holds an earlier round which raised the hold puts that round's number back, since it may have been agreed. If it was not, another majority can agree on the later asker's own number.

**Options.**

| option | verdict |
| --- | --- |
| Agree on the number before a hold is shown | That is a second exchange before every alarm, for a race of 20 ms. |
| Let only the asker say that its round is agreed | It delays every hold too. If the asker then dies, the others still cannot tell which number it showed. |
| Let an acknowledgement cover any hold that began before it was given | A leader that lags would then cover an alarm that nobody saw. |
| Wait a while before acknowledging | That is a margin, which a broken link outlasts. |
| Have the acknowledgement settle the number | Chosen. |

**Fix.** A server remembers when one round has given a hold two numbers. An acknowledgement of either is taken, and its own log entry raises the hold to the greater, which would win anyway. With three servers the leader has either seen both, or was needed for the rival majority, which then does not exist. No message changes.

**A second cause.** Seed 4023 then lapsed across an edit. An asker numbered a hold, another server agreed, and the edit made the asker forget that round before it had heard so. Now a vote for a number outlasts any edit that keeps the hold.

**Left.** Such a hold can still show two numbers within a moment, and its `raised_at_ms` moves by as much. With five servers, a leader could hear the lesser number at second hand and never the greater. The search has not met that.

**Tests.** `TestAnAcknowledgementOutlastsTheSecondNumberOfTwoAskers` has the four seeds that failed, and `TestAVoteForANumberOutlastsAnEditThatKeepsTheHold` the second cause. The judge of `TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning` has lost its allowance for this, and no acknowledgement lapsed in its first 10,000 seeds.

Three of those fail for [another reason](a-hold-outlasted-its-question.md): 2165, 5503 and 9617.
