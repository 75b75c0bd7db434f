# A fallback forgot the tightest instant

**Found by** a developer, when a change of timing made seed 30025000068 fail again. That seed and 30042000007 had flipped with timing for a long time, and had never been traced.

**How it showed.** Between distant centres an exact sum was refused with a width of 5.755, although its round had proved 0.021 at two earlier instants.

**Cause.** A round that moves keeps its tightest refusal, and the planner sends that if it beats the last. But the fallbacks that it leaves with the desk were of the present instant alone.
When the desk's timer came before the round's last look, as it can in overtime, the caller got the fallback. The coordinator already had the rule.

**Fix.** Every fallback passes the same comparison as the reply.

**Tests.** `TestFallbackIsNoWiderThanTheRefusalOfAnInstantThatTheRoundHasLeft`. Both seeds are now in `TestSeedsThatOnceFailed`, and fail there without the fix.

**Left.** Of 150 seeds from 30042000000, one fails before and one after. Seed 30042000023 keeps the refusal of an instant that its round left before a probe was back, and so names that sensor. That is the known issue of exact queries between centres.

**The fix's own fault.** The fallback is a copy, and the simulation's witness knows a reply's evidence by its address. So those fallbacks went unchecked, and seed 109125000003 reported one as unfounded when a relay repeated it.
The planner now tells the witness of the copy, as the coordinator does, and that seed passes with the copy checked against its evidence.
