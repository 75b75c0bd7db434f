# A moved unit took its neighbour's late reply

**Who found it.** The check of the devices, on real processes.

**How it showed.** Two units shared a Modbus TCP gateway and a process, and an edit moved one whole unit to another process. The gateway gave a late reply of the first the second's number, and 2100 was answered as 1100.

**The cause.** Under `sole_master` a block is read once, unless another unit on its line owes a reply. After the move, that debt was known only to the other process.

**The fix.** A grant now names the units whose gateway another process polls, and their readers are wary, as after a takeover from a silent holder. Such a read also outvotes one stray however small it is, which is what one process does just after a neighbour's silence.
An address alone shows nothing, since substations reuse private ones. So the two stations' sensors must once have been with one process, and they must have no unit number in common. The ledger already had that history.

**What I decided against.** The moved unit could wait for its neighbours, as a part of a unit does. But a gateway with a long enough timeout is sound for two masters, and the manual recommends it.

**What it costs.** Such units take two or three requests for a changed value, until one process has them all. The log says so. A line of moving values that was over a third full can fall behind.
Two substations pay that needlessly if one process has had both, and their gateways have one address but different unit numbers.

**What the check of this fix found.** At first every wary read through a gateway outvoted a stray, so a half-full line fell behind after a standby's takeover. Only units with neighbours do that now.
The tests are `TestTakeoverAloneCostsAGatewaysRestlessBlockFewRequests` and the case `wary-gateway-overloads-its-line` with `MODE=standby`.
After a move that case still fails, and is a known issue. Reading again only while the line has time would let a late reply pass whenever it is near the true value, so the true answer wins.

**What is left.** Units that are listed at two processes from the start, or whose gateway is spelled in two ways, are not matched. Their `sole_master` is then false, which is a known issue.

**The tests.** `TestProcessesAreWaryOfAGatewayThatAMoveHasSharedOut` has four moves and six sound sites. `TestWaryStationTakesNoLateReplyOfANeighbouringUnit` is for the driver, and the case is `unit-moved-off-a-shared-gateway-gets-its-neighbours-value`.
