# The guess about OPC UA timestamps failed both ways

**Found by** the checks of the polled connectors, of clocks, and of what the journal admits.

**How it showed.** A frozen value was answered after its device had flapped twice, after the station restarted, and after the server's clock was set back.
A value from a cache passed for one measured after `sampled_after`. The other way round, a sound temperature that dithered and then settled stayed unknown.

**Cause.** Three renewals of the source's stamp taught the lesson and two pauses undid it, however much else had been seen. The lesson lived in memory. Ages came only from the server's clock, and a steady lag was put down to a clock's offset.

**Fix.**

- The stamp follows polls once some run of renewals has been longer than chance explains (`followsPolls`). Pauses cannot undo a run of 8. Each brief pause of a value that goes back and forth under uneven stamps asks for 15 more, up to 63.
- The lesson and the clock's offset are stored in `stamps/` in the device folder, off the path of reads. The last release ignores that folder.
- A stamp that stands still ages by the station's clock (`ageing`). That replaced the memory of stamps from the future, and a second correction for clocks that go back.
- A stamp that has moved, and visibly lags, counts for `sampled_after` only from the read before.

**Tests.** `TestNoFaultThawsTheValueOfAGatewayThatStampsItsPolls` passes 2,000 seeds, and the old code fails 100 of 100. The search for dither leaves 2 nodes of 2,000 unknown, against 99 of 100.

**Cost.** `sampled_after` can take one more period. A server that is changed to stamp only changes now needs `stamps=server`, since a restart no longer forgets.

| what failed | why |
| --- | --- |
| Learn only from a long run (argued) | The dithering case makes runs of 8 within a minute, and a gateway must be learnt from 10. |
| Never learn from a value that goes back and forth (argued) | A polled value may dither too, and its death would then be missed. |
| Count pauses among the uneven steps | The search unlearnt a polled, dithering value at its second seed, after a few short outages. One seed in thousands needed even shorter ones left out. |

**Left.** A value that froze before it was first read sends the same bytes as a steady one. So does very fast dither that settles, and a polled one that dies: that is refused.

## One hiccup undid the lesson

A tester's gateway polled unevenly, and its value moved by a digit every 10 s. After one gap of 2.5 s the meter died, and its last value was answered.
The rule for dither was the cause. Any return to a former value counted as flicker, and one pause then outweighed all that had been seen.
While fixing it, we saw that a restart could do the same, since a node that followed polls was stored with a short run and a large allowance for dither.

A value now flickers only if it goes back within two moves. The tally of pauses against renewals can go below zero, so sound polling counts for something, and the first two pauses ask for nothing.
A node that follows polls is stored with no allowance.

`TestHiccupsOfAnUnevenPollerDoNotHideItsDeath` failed 271 of its 300 runs before the fix. The cost is that 30 settled nodes of 4,000 stay unknown in the search for dither, where 3 did.
A first attempt ignored dither once the run was long. That left 17 of 100 unknown, since dither soon makes a run of 8 by chance.

A noisy value whose uneven polls pause as often as dither does is still unlearnt. A server can make those very replies from a flickering value, by stamping each change.
If both then stop, one is dead and the other has settled. The same holds the other way round for flicker that never pauses, and there we refuse. Quicker reads would only move the boundary.

## A clock of whole seconds

A tester found that half of the queries were refused at a period of 250 ms, if the server's clock counted whole seconds. `ageing` took each stamp that stood for two periods to be frozen.
A stamp is now left alone while it equals the reply's time, is a whole second, and has stood for under a second. The time for which it has stood still counts for `sampled_after`.
`TestClockOfWholeSecondsMayStandForASecond` failed before the fix, and also shows that a stopped clock is noticed.

So on such a server a freeze shows only at the next second, as in the last release. Until then a frozen node and a sound one send the same bytes. `stamps=source` keeps the strict rule.

## Free hiccups let slow flicker pass for polls

The tester of the fix for hiccups had values flicker 1.5 times a second for 25 s. A quarter stayed unknown once they settled, since so short a flicker makes few pauses, and the first two were free.
They must now be earned, by a stamp that moves in 20 reads in a row. `TestValueThatFlickersSlowlyAndBrieflyIsKnownOnceItSettles` left 28% unknown before this, and leaves 6.8%. It left 6.5% before hiccups were allowed for.
The narrower meaning of flicker was a wrong guess: counting returns within six moves gained only 0.1%.

The cost is that a noisy, unevenly polled value is again unlearnt by one hiccup before those 20 reads. If its meter dies before it is learnt again, it is answered: 85 of 100 seeds in `TestKnownBugEarlyHiccupHidesTheDeathOfANoisyValue`.

## A lone early hiccup

A stamp's first pause now asks for nothing if ten moves came before it. `TestEarlyHiccupDoesNotHideTheDeathOfANoisyValue` had 83 dead values of 100 answered, and has none of 1,000.
The cost is that 8.9% of the values that flicker slowly and briefly stay unknown, where 6.8% did. Excusing every first pause left 10.04%, which is over that test's limit.
A pause in the first ten reads, or two before a run of 20, still hides a death: `TestKnownBugEarlyHiccupHidesTheDeathOfANoisyValue`.

## A clock of whole seconds hid a cache

The tester of the connectors got values for `sampled_after=now` that were measured up to 0.46 s before the query. A lag of 0 within one tick was taken for a direct read.
Under such a clock, a stamp now counts from a second earlier, or from the last read that had another stamp (`atMost`). `TestClockOfWholeSecondsHidesNoCache` failed before. The cost is a longer wait for `sampled_after`.

The same tester's gateways went unread at a period of 250 ms, if only some of their times counted whole seconds. A fine stamp of the server's now stands in for a coarse reply's time (`TestFineStampsAreNotAheadOfAReplyInWholeSeconds`).
Coarse stamps beside a fine clock are still called old (`TestKnownBugStampsInWholeSecondsSeemOldBesideAFineClock`). Allowing them a second was argued, and rejected: a gateway that polls once on each second sends the same bytes.

## Slow flicker under the last release

The first 1,000 seeds of slow, brief flicker were run against the driver of 8a76d5be. It left 327 settled values unknown, and today's leaves 100. Only 5 of those 100 were known to the release, so this is an old bug that has shrunk.
