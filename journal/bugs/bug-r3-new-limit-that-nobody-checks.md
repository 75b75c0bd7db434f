# A reply rested on a limit that nobody checked

**Found by** the check of the core, in five forms, each with a meter that is read on demand. It stood at 700 with a max of 500, and "is it over 600?" stayed `no`:
for a token with a budget, with `sampled_after`, beside a sensor with wider limits, and after a bad first read. One bad read also blinded a token with a budget for good.
The two with a budget were regressions from bug 32.

**Cause.** The survey of a question's meters had a list of occasions for a read, and each form fell between them. It wanted an interval to have reached both limits, took a bad reading for a check, and knew no floor.

**Fix.** One rule, in `planner/recheck.go`. A meter whose limit enters the reply is read, unless it has given a value within a minute and since the query's floor.
A bad read is repeated with the same backoff as a silent one. A budget pays for these reads, and keeps half its savings from those on which no verdict or extreme hangs.
A verdict is withheld for a meter with no read since the floor, and for one whose first reads are bad, until 5 s after the first.

**Tests.** Those in `internal/engine/node/recheck_test.go`. All but the one of a meter that always reads badly failed first.
The first passed on the old code at first, because another point of its meter was out of range, which had the meter read each period.

**Cost.** One read a minute for each meter near a limit while it is asked about. A decision or extreme that has not been asked for over a minute waits for those reads, for up to half its deadline.

## What the check of this fix found

- **A regression:** with `sampled_after`, a read that was dated before the floor was never repeated, so a sound meter's verdict was withheld. It is now repeated at growing gaps.
- **A regression:** retries of bad meters drained a budget although they blocked nothing. They now leave half the savings, unless a round was blocked.
- **A regression:** a decision waited half its deadline for reads that its budget had denied. It no longer waits for those.
- A small budget always left out the same meters. The one that was asked longest ago now goes first.
- The wait for new samples used up the half of the deadline in which reads were awaited, so a count left with no read. That share is now of the time that is left.

Each has a test in the same file, which failed first.

## Two later forms

**A verdict rested on an old check while its budget denied a new one.** That was left at first, to spare small budgets their refusals. But it is a wrong verdict.
One attempt counted such a sensor as unheard for that query alone, and refused as `overloaded` any verdict that the others did not prove.
Decisions also have their own survey, since one that was made for an interval wanted no such read. The check of the core found that too (`TestIntervalDoesNotKeepAVerdictFromItsCheck`).
That survey stays.

**The refusal was undone.** The check of that fix showed two sound sites that were refused for good. One token had nearly twice the budget that its checks cost, but asked only every 30 s, and so could not save up.
Another's verdict was refused for a lower limit on which it did not rest. The old bug needs a false limit and a small budget, and this one needed no mistake at all.
`TestTokenWithAnAmpleBudgetThatAsksSeldomGetsItsVerdicts` failed with the refusal. What is left to try is to pay for checks between a token's queries, and to open only the side that is at a limit.

**A count of a range never checked a limit.** The check of the core found it. A count was taken to rest on no limit if a sensor's term was narrower than at its limits, but a read may settle one side of a range and a limit the other.
The rule now asks whether the term would change without the limit. `TestLimitThatSettlesOneSideOfARangeIsChecked` failed first.

**Left.** A verdict or an interval still rests on an unpaid check (`TestKnownBugVerdictRestsOnALimitWhoseCheckIsUnpaid`, `TestKnownBugIntervalRestsOnALimitWhoseCheckIsUnpaid`). Any reply rests on the old check if the new read takes over half its deadline.

`TestLimitThatSettlesOneSideOfARangeIsChecked` had a budget of 0.05, which can never pay for a read, and passed only through the refusal that was undone. It now has 0.15. The expected failures above keep 0.05.
