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

**Left.** Such a hold can still show two numbers within a moment, and its `raised_at_ms` moves by as much. On starved cores, a tester saw the second number appear up to 27 s later.

**Five servers.** A leader that is cut off from the asker can make a majority with it and one voter, while the other two agree on the asker's own number. The leader has then seen only the lesser, until their next posts.
A search with five servers in every seed ran for a quarter of an hour on two busy cores without meeting that, so `TestAServerThatHearsOnlyAVoterKnowsTheAskersNumber` sets it up. A voter that puts a number back now sends the one that it displaced, in `Hold.Rival`. That is one more byte for most holds, and needs no level.
Our first version did that on every site, and also for numbers that an asker took back before it posted them. No acknowledgement lapsed in 2,000 seeds, but 127 of them raised a hold's number, which the search demands to be rare. So only another server's number travels now, and only among five or more.

That check is weak, though. Before this change it already counted 12 in 450 seeds, where it allows about 3, so the search passes its own 50 seeds and fails on most larger samples. About half come from an asker's own unposted numbers. They lose nothing, but `raised_at_ms` moves a little at the acknowledgement.

**During an upgrade.** A tester once saw an aged alarm's hold change its number. The release numbers a hold by its reply's instant, and an upgraded asker did so by when the reply left, which is up to seconds later with a still.
On real processes, a script at an old leader lost 3 of 24 acknowledgements so. Our first case showed nothing, since its fresh control kept the station out of the stills.
An asker that hears an older server now numbers by the instant too, and the case, `aged-hold-keeps-its-number-during-an-upgrade`, lost none. `TestAnAgedHoldHasTheNumberThatAnOlderReleaseGivesIt` is its test.
Until the upgrade ends, `raised_at_ms` can be early by the age, as it was in the release. If a second group begins to hold in a later round from the same still, the asker still passes over the used number, so an old leader's acknowledgement from that first half second can lapse.
We kept that, since sharing the number would let one acknowledgement take an alarm that nobody saw.

**Tests.** `TestAnAcknowledgementOutlastsTheSecondNumberOfTwoAskers` has the four seeds that failed, and `TestAVoteForANumberOutlastsAnEditThatKeepsTheHold` the second cause. The judge of `TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning` has lost its allowance for this, and no acknowledgement lapsed in its first 10,000 seeds.

Three of those fail for [another reason](a-hold-outlasted-its-question.md): 2165, 5503 and 9617.
