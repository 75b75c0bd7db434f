# False values passed as live

**Found by** the two checks of the connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| On demand, a dead meter's value was answered for up to `heartbeat_ms` | The read was dated from its request | It is dated from the last beat that can be proven | `TestValueOnDemandIsAsOldAsItsLastHeartbeat` |
| 640 was answered as [0, 0] when a gateway zeroed a dead unit | The heartbeat's fall counted as a beat | Values that are all zeros or all ones count only between two reads of the heartbeat that are not | `TestRegistersThatAGatewayHasBlankedAreUnknown` |
| A frozen OPC UA value was fresh if its stamp lay ahead, or its reply had no time | A negative age was taken as 0 | The server's time is asked for. Without it, or with a stamp ahead of it, the value is unknown | `TestOPCUAOldValueIsUnknownUnlessTheServerStampsOnlyChanges`, `TestOPCUAStampThatStoppedInTheFutureNeverComesTrue` |
| 640 was answered as [1, 1] | Of two types at one IEC 104 address, the last won | The point is unknown. A parameter is no type | `TestRTUAddressWithTwoTypesIsUnknownButAParameterIsNoType` |
| A register in whole degrees gave replies that held neither it nor the temperature | Nothing enforced that `max_rate` covers the step | Such a row is refused. Where only a reply shows the step, or the row is already stored, the read is dated back | `TestWideningOnDemandCoversARegistersStep`, and the refusals in `internal/model/inventory/ondemand_test.go` |

The heartbeat now also goes by the clock that counts a suspension. No test shows that.

**Wrong guesses.** Not counting a change to 0 as a beat would stop a heartbeat that toggles, and misses a gateway that zeroes between the two requests.
Widening alone was tried for the coarse register. It is true, but refuses every accuracy under two steps without saying why.

**Tests changed.** The test of old OPC UA values used a stamp an hour ahead for its fresh one; it now has a true stamp, and expects the other to be unknown.
The driver's on-demand tests declared a rate that did not cover their register's step; the rate is raised and the assertions are as they were.

**Cost.** An on-demand read with a heartbeat is wider, by twice `max_rate` times the time since the beat. A true 0 with a heartbeat takes one more request, and waits while the heartbeat is 0, until that has been seen to toggle.
A controller whose clock is over a second ahead of its OPC UA server's needs it set, or `stamps=changes`.

**Left.** A gateway that serves a dead device's last value with no sign of life cannot be told from a steady one. A periodic sensor with a heartbeat keeps that value for up to `heartbeat_ms`.

**A regression.** The check of the fixes found a true 0 refused half the time beside a heartbeat that toggles between 0 and 1, and always beside
one that toggles between 0 and 0xFFFF. Every blank heartbeat was taken for a gateway's filler. Blank values now also count once they have stayed the same
while the heartbeat went there and back: only one of its two values can be the filler, so the device gave them itself.
`TestSteadyZeroIsKnownBesideAHeartbeatThatToggles` shows it, and `TestBlankingBesideAHeartbeatThatTogglesMakesNoNewZero` guards the first fix.
A value that has just become 0 still waits for up to two beats, since until then it looks exactly like a death. If a meter dies at a steady 0, that 0 is its last
value and stands for up to `heartbeat_ms` like any other, even if the load changed after the last read. Trusting zeros beside 0xFFFF at once was rejected:
a gateway may fill each type of register differently.

## No sign of life cannot be told

In one history a meter is alive and its load stays at 400. In the other it has died, the load is 100, and the gateway serves 400 from its memory. Each request gets the same
bytes after the same time. Calling a value unknown once it has stood still would refuse every switch and every idle feeder. An OPC UA server with `stamps=changes`
has the same pair. `known/gateway-with-no-sign-of-life.case` showed it, until it was [removed as a stated assumption](../field/retries-and-starved-units.md#a-case-that-is-gone).

## A blip passed for a beat, and coils for live

**Found by** a later check of the connectors. A stopped controller's heartbeat stood at 7. Its gateway gave zeros for 1.5 s and then 7 again, and 500 was answered for 100.
A gateway that gives all ones had an open breaker answered as closed.

**Cause.** The 0 was refused as filler, but had already been counted as a change. And a coil of all ones is the word 1, where 0xFFFF was looked for.

**Fix.** A blank heartbeat counts as a change only if values that are not blank were read between two such reads of it, or once it is known to toggle.
Bits are blank when all are equal. `TestBlipOfAGatewayIsNoBeat` and `TestBitsOfAllOnesMayBeFiller` show it.

**Cost.** One more request when a heartbeat has just turned blank, and in each read of bits that are all 1. A heartbeat that is itself a bit is always blank,
so blank values beside it wait for up to two beats after each change.

**A regression.** The check of this fix found a closed breaker often unknown on a slow line, beside a coil that toggles. A beat between the two reads of the heartbeat ended the run of
steady values, which then had to be proven again. Such a read now keeps the run if its values are the same. `TestSteadyCoilIsKnownBesideAToggleOnASlowLine` shows it.
So does waiting for a slow beat that is not yet overdue, which `TestSteadyZeroStaysKnownWhileASlowToggleIsAwaited` shows.
