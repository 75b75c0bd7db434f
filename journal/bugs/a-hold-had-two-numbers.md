# A hold had two numbers, and two holds had one

The check of alarms found both. A server that returned gave an acknowledged hold a new number, so the acknowledgement lapsed. With an age, holds that began seconds apart shared a number, so `ack --hold` took alarms that nobody had seen.

## Cause

Every server numbered a hold from whichever round it happened to see, and the greatest number won. One that had missed the beginning guessed it from the present run of yes. The number came from the reply's instant, which several aged rounds share.

## Fix

The asker numbers a hold, by when its reply left, and passes over any number that the question has used. The number travels in the result: `Outcome.Raised` has the new holds, and `Outcome.On` those that the asker has counted. A server that votes for a result puts back an earlier number of the same unbroken hold.
The fields are appended, so they need no level. The old guess is left only for rounds that an older release asked.

This deleted `entry.inherited`.

## What is left

Two servers can ask at once, as a question changes hands, just as a hold begins. Two majorities can then give it two numbers, and the greater wins at the next post. The search sees that in about one seed of a thousand, within 20 ms of the first showing. Only an acknowledgement from that moment lapses.
A voter cannot know whether the rival round was agreed. Putting back only counted numbers failed as often, in the other direction. One number at all times needs a second exchange before each hold is shown. [The acknowledgement has since been made to last](an-acknowledgement-lapsed-between-two-askers.md).

## Cost

A full result carries about 12 bytes more, and the name, for each alarm that is on.

## Tests

`TestAReturningServerTakesTheNumberOfAHoldThatItMissed` and `TestHoldsOfTwoRoundsNeverShareANumber`.
`TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning` is a new search. Each server has its own place in a log, one may lose its link to the leader, and the leader edits every field and notes the holds that it shows.

The extra posts changed the run of `TestKnownBugQuickChangesOfMembersDelayAnAlarm`, whose bug is as it was. It has another seed, the one of 8,400 that showed it.
A server that missed a hold now learns it from the next result. So the planted bug that ignores doubt inside a margin shows only once a hold is lost, and `TestNoServerSaysNoInsideTheMarginOfAHoldThatNoDiskHas` is the test that must catch it.
