# One jump misled a DNP3 comparison

**Found by** the check of [the comparison of floats](comparing-dnp3-floats-went-wrong-in-three-ways.md), which left it as a known issue.

**How it showed.** A value of 230.5 fell to 0.97 for one request, and was read as exactly 0. At an outstation whose integers are in eighths, 16 fell to 2 for one request, and every later 16 was read as 2. A search found a third form: a value at rest on a whole number, such as 0, lost the fraction of any blip.

**Cause.** Each conclusion rested on one integer, and no two requests speak of the same instant.

**Fix.** Nothing rests on one reply. An integer that stands apart from the floats around it is read again, and is taken for a scaled one only if the second does too. A float that agrees gives that turn's reading, which is then within a count of the integer at any outstation. But floats are trusted without their integers only once two have agreed, other than at 0, with no integer far off between.

**Wrong guess.** At first the second integer could also make an agreement. known/mended/dnp3-float-and-integer-differ-by-chance.case then read an idle channel ten times too small. Coarse noise had always been able to do that, and the second chance made it likelier: 2 of 10,000 readings before, and 9 then. `TestCoarseNoiseIsSeldomEnoughForAnAgreement` shows it, and [the next fix](a-dnp3-comparison-took-too-little-for-proof.md) ended it.

**Cost.** A connection's second read compares every point again, and a scaled point takes four requests in each of its first two reads, where it took three. Later reads cost the same. Two tests of cost allow for that one request.

**Turned down.**

| option | why not |
| --- | --- |
| Read both forms each time, and remember nothing | It cannot be misled about the scale, but it [blinded a slow line](comparing-dnp3-floats-went-wrong-in-three-ways.md#a-slow-line-went-blind). |
| Read only integers if the source has a `scale` | A float in kW with `scale=1000` would always lose its fraction. |
| Give up the floats after one comparison of four requests | A load that chatters between two levels would do that in one turn of eight. |

## What no program could tell

A comparison must end after some requests. Take an outstation with true floats, whose value is 230.5 whenever a float is asked for, and 0.97 whenever an integer is. Take another whose integers have a scale and an offset, so that a steady 230.5 is 0. They give the same bytes to any list of requests, and the truths are 0.97 and 0. So either the first is misread, or every scaled outstation is refused, and the release read those rightly. More requests only make the flicker that is needed longer. It is now two jumps away and back, in step with the requests.

**Tests.** `TestNoJumpAwayAndBackMisleadsAComparison` puts a jump of one to four requests at each of the first eight, for seven pairs of values. Six of those failed before. `TestKnownBugFlickerInStepWithTheRequestsMisleadsAComparison` shows what is left.

## A second reading

A reader who wrote none of this **agrees for the misread scale, and not for the lost fraction.**

**The lost fraction has a safe reply.** The two runs above are sound, but to misread or to refuse are not the only choices. The integer 0, widened by a count, holds both 0.97 and 0. Only points whose integer is taken in place of a float that differs would be widened. That is affordable, since a scaled outstation has itself rounded to that count.
It was not built. A reading has one value, and only a deadband widens it, which the servers take from the source's text. A width for each reading needs a new message, and a change to the evidence. It would also spare [the wait for points with no float](a-dnp3-point-was-judged-by-its-neighbours.md). So this half is now listed as a fix still to be made. [A later fix](a-verdict-on-a-dnp3-float-was-final.md) kept the loss from lasting.

**The misread scale has none that is affordable.** The argument did not cover it, so here are its two runs. A source has `scale=0.125`. One outstation holds a steady 16 in both forms, which means 2. Another has integers in eighths, flickers between 16 and 2 during the comparisons, and then rests at 16. They give the same bytes for as long as only floats are read, and the truths are 2 and 16.

| idea | why not |
| --- | --- |
| Read both forms in every turn | It is safe, but left 4 of 40 sums answered on a slow line. |
| Read only the integer of a source with a scale, and widen it | It is safe, but whole numbers with a `scale` are plain use, and none would be answered exactly again. |
| Compare again now and then, or at random times | That shortens the misreading, or makes it rarer. Between comparisons the bytes are still the same. |
| Ask for both forms in one request | An outstation may refuse a point that is named twice, or read it twice, so the comparison would have to stay. |
