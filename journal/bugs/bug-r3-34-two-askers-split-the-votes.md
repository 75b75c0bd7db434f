# Two askers split the votes, and an alarm fell to unknown

**Found by** the standing questions' own search, at seed 21001829. It was a known issue about quick changes of members.

**Cause.** Just after a change, two servers asked at the same moment. Neither result was certainly the later, so each kept two votes of four. The question's owner then waited a second for a majority that could not come, and the last result ran out.

**Fix.** A server does not wait for holders once it has seen such a rival. It asks again, and that round is later than both.

**Test.** `TestNoAlarmDropsWhenTwoAskersSplitTheVotes`.

**Cost.** Sometimes one more round, when the first would have had its majority.
