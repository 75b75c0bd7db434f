# Replies rested on limits that nobody had checked

**The problem.** An on-demand sensor is read once a minute to check its limits. If the token could not pay, or the read took over half the deadline, the reply went ahead on the limits.
A meter at 200 with a max of 100 gave `no` to `max > 150`.

**Options.**

1. Withhold the reply, as for unheard sensors. The first trial did that, with counts of unpaid sensors on each side that travelled in the reports of partitions.
   Its refusals still had the declared limits as bounds, sums did not wait, and explanations and lists would each have needed their own correction.
2. Make the limits lapse in the evidence. `View.Limits` is open for a sensor whose last read is over 65 s old, unless it is silent. Its rate still bounds it.
   The planner then probes it, waits for it, pays for it and blames it like any wide sensor. No message changes, so an old coordinator gets it right too.

We chose the second.

**What it broke.** A sensor that has never been read is 6.8e38 wide. The allowance for rounding then swamped every target, which fell to zero, so a sum would have probed all its other sensors exactly.
`TestLongDeadlineGivesASharedLineTimeForAllItsMeters` showed it as 49 reads for 40. Our first guess was that the cover chose badly among huge gains. Sending the open sensors first did not change the count; printing the targets found the cause.
Plans now leave out the rounding of open terms. We kept the first change too, since a need of 1e38 is met by no other probe and would choose them all.

**Budgets.** The checks of one question fall due together, and ten seconds of savings could not pay for them even with an ample budget. So what overflows the savings is kept for a minute, for checks alone.
It is spent with no claim, so servers that check different sensors at once can overdraw it until they hear of each other, and it is then paid back.

**The price.** A query whose deadline is shorter than a read is refused with open bounds until that read has come, where it used to be answered from the limits. A question that is asked at least once a minute never meets that again.
The checker's yardstick gives such a sensor its physical limits, so it counts those refusals as bad. No generated workload reads on demand.
