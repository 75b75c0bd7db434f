# Exact queries about a real device were refused over a slow link

**Found by** trying a lone server's fix on real processes. It had cured the simulated sensors, and changed nothing for a Modbus meter.

**How it showed.** Over a link of 300 ms, with a deadline of 500 ms, 29% of exact queries about a moving value were refused with 140 ms left. Three servers did the same.
The share is about the link's round trip divided by the period.

**Cause.** Near a boundary either sample may be current, and the round must move to a later instant. For a real device it did so only if a whole batch of probes would still fit after that,
lest a wait in vain loosen its refusal. But it had both samples in hand, and needed no probe.

**Fix.** A round that has gathered all that it can moves whenever the new instant is before its deadline. It keeps its refusal of the old one.
Moving as freely before then gave looser refusals, and hardly more answers.

**Test.** `TestExactSumOfARealDeviceIsAnsweredNearABoundaryOverASlowLink`.

| round trip and deadline | refused of 1,000 by three servers, in the simulation | after |
| --- | --- | --- |
| 60 of 200 ms | 40 | 1 |
| 300 of 500 ms | 289 | 1 |
| 700 of 1,000 ms | 690 | 1 |

Six moving meters that take 60 ms each on one line still have a quarter to a third refused, and all at 700 ms. Their reads and the doubt about the clock leave too few instants at which each one's sample is known.
