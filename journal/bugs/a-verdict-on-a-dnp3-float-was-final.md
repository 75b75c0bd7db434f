# A verdict on a DNP3 float was final

**Found by** the attempts to break [the search for points with no float](a-busy-outstation-seemed-to-have-no-floats.md) and [the comparison](one-jump-misled-a-dnp3-comparison.md). Each left a known issue.

**How it showed.** An outstation refused its floats for its first seconds, and 0.97 was answered as exactly 0 for as long as the connection lasted. A value that flickered in step with two comparisons lost its fractions for as long.

**Cause.** Once a point was judged to have no float, or a scaled integer, its float was never asked for again. Each earlier fix had demanded more evidence for that verdict, and a longer spell always supplied it.

**Fix.** No such verdict is final. A turn ends with a review, which asks one of those points for its float, alone, and they take that in rotation. If one that had no float gives one, all such points are judged anew. One that seemed scaled is judged anew once three reviews have found its integer to be its float less a fraction.
A point that has given a sound float is never again taken to have none, so an outstation that refuses at random cannot restart the search for ever. That replaced the narrower test of whether a float had agreed.

**Cost.** An outstation with such points takes one more request, of one point. If that is answered within 2 ms it is in every turn. Otherwise the gaps double until reviews add 2 ms to the average turn: one turn in 11 has one at 20 ms a request, and one in 301 at 600 ms. A when-asked read in that turn takes twice as long. `type` spares it all.
Two tests of cost now allow for that one request, and only where a point is read as an integer.

| turned down | why |
| --- | --- |
| A review in every turn, on any line | Whole numbers with no floats are plain use. Over a satellite, a period of 1 s has no room for two requests. |
| Forget each verdict now and then, and compare afresh | It needs no new rule, but a noisy scaled point is then unknown until its next quiet moment, again and again. |
| Judge a scaled point anew at the first review that agrees | A coarse integer is its float less the fraction whenever it idles, and noise makes a fine one so by chance. |

## What is left

A fraction is still lost **while** the refusals or the flicker last, and until the point's review. That takes one turn for each point that is read as an integer, times the gap.

Take an outstation with no floats, whose point holds 7, and another that holds 7.5 and is refusing its floats. They give the same bytes to any requests for as long as that lasts. So do a flicker between 230.5 and 0.97, and a steady 230.5 whose integer is in thousands. Those two stay the same if the flicker ends at 0.97, since any scale gives the integer 0 there.
Nor can the end of a spell be seen sooner without asking for every such float in every turn. An outstation may refuse a whole read for one point, so each needs a request of its own.

The only reply that is safe in both runs is the integer, widened by a count. That needs a width for each reading, and so a new message. It would also end exact answers from every outstation with no floats or scaled integers, which the release read rightly, until its sources got a `type`. We did not build it.

**Tests.** `TestEmptyRepliesBeforeTheFirstFloatCostNoLaterFraction`, `TestEveryFloatComesBackAfterRandomRefusalsWhicheverPointsLackThem` and `TestFractionComesBackAfterAFlickerThatPassedForAScaling` fail with no reviews, and known/mended/dnp3-floats-refused-at-first-come-back.case failed before. `TestReviewsSpareASlowLine` and `TestReviewsLeaveAScaledIntegerAloneAtRestAndInNoise` guard sound outstations. `TestKnownBugRefusalOfAFloatCostsItsFractionWhileItLasts` shows what is left.

## The second reader's verdict

A reader who wrote none of this **agrees that the runs have the same bytes, but not that no fix is possible.** No request can tell an outstation with no floats from one that refuses them, or a scaled integer from a flicker in step, for as long as that lasts.

But the widened integer is not the only safe reply. The station could leave a point that it would read as an integer unknown until its source has a `type`, as a site with credentials does for every other source that lacks its fact. That needs no new message, and the operator's cure is one option.
Its price is that sound outstations with no floats, or with scaled integers, go blind at the upgrade until they are edited, to prevent an error that the release makes for every fraction. So this is a trade that was decided, and its row rightly stays among the bugs with a fix still to be made.
