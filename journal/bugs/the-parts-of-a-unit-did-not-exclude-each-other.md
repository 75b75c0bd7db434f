# The parts of a unit did not exclude each other

**Who found it.** The check of the connectors, on real processes. None of these needs a fault.

| how the unit was split | wrong before | after |
| --- | --- | --- |
| It moved whole, and was shared out before its new station had read it. | 4 to 14 of 18 | 0, and 9 wait |
| Half of it moved under new ids. | in 5 runs of 8 | 0, and 9 wait |
| A second machine with the same certificate took one of its two stations. | both polled | 0, and 9 wait |
| Its two stations went to two processes, and the one that waited was given back. | both polled | 0, and 9 wait |
| It was behind a Modbus TCP gateway, and 5% of its replies were late. | 5 or 6 of 6 | 0, and 3 wait |

**The causes.** The only rule was that the other parts follow a leader, with exceptions for those that had had the unit. Nothing asked who was reading now. And a unit was noted only as sensors left a station that had been granted it, under their old ids, behind a serial server.

**The fix.** No part is granted while another place reads one, whatever led to that. An amendment names the versions of the other parts, so two cannot be granted at once. The leader now only decides who has the unit after a restart.
A unit is noted whenever one place is granted an address at two stations, or a sensor that has ever been read leaves the rest. A new sensor succeeds a retired one that had its register, unless another could, or its station repeats a register of the old one, as a substation that is built alike would. All this now covers every Modbus unit, since a station cannot see whether there is a gateway.

**What I decided against.** The present inventory alone cannot say which stations have one unit, since substations reuse private addresses. Taking disjoint registers for one unit would blind two substations with different meters, at an upgrade.
An RTU is still read from two processes, since each machine must be approved for it, and may have a redundancy group or an address of its own.

**What the new search found.** A part that was waiting was not followed when it moved on. A station that had once had the address did not wait for the last reader of its own sensors. And a unit was forgotten once it was whole at a station that had yet to read it.

**What it costs.** The registers of one Modbus TCP unit can no longer be shared out among processes with different device folders, even if it is a meter on the network itself. Only another address, or a register that both list, makes a part another unit. So a part whose address was merely spelled anew was read, like one that has been rewired, until [that was fixed](a-part-of-a-unit-hid-behind-a-host-name.md).

**The tests.** `TestUnitThatMovesWholeAndIsSplitBeforeItIsReadHasOneMaster`, `TestPartOfAUnitWaitsUnderANewID`, `TestSecondStartThatTakesOneStationOfAUnitWaits`, `TestPartThatIsAssignedBackWaitsForTheRest`, `TestPartOfAUnitBehindAGatewayWaitsForTheRest` and the five cases. The search `TestUnitNeverHasTwoMastersHoweverQuicklyItIsParted` looks at every tick, where the earlier one let each edit settle.
For sound equipment there are `TestSubstationsWithOnePrivateAddressAreNotTakenForOneUnit`, `TestSensorsThatNobodyHasReadTogetherAreNoUnit` and `TestStandbyTakesAllTheStationsOfAUnitFromADeadHolder`.

## What the check of this fix found

| how it showed | the cause | the fix |
| --- | --- | --- |
| Two substations with one private address were taken for one unit, and a restart blinded one. A third had closed, or a slip had been undone. | History only ever joined. | Stations that list the same register are two units, whatever came before. A closed substation has no successors. |
| The same followed the raise to level 3, for two machines with one certificate. | Presumed tenures have no place, and were joined. | They are not. |
| New ids for the part that was read freed the other, and gave wrong answers. | An edit that kept a station's sources was skipped. I had made that the remedy for a false unit. | New ids are always followed. |
| A rollback to the middle of a move in two edits gave two masters. | No grant is taken back, and the old ledger had the reader as waiting. | A claim says what is being read, and the ledger records that first. |
| A substation added a register whose number an unlike one had once retired, and was joined to it. | A successor could be at a station that already had the address. | It cannot, unless that is a part of the unit. |
| With full disks, the restart of a standby blinded a unit at two stations. | A part was lent only in the place that the ledger had for the leader, and never after a wait had been named. | It is lent with the leader, and a lease is waited for in silence. |
| One of two processes that started together with one folder waited for itself after a loss of power. | Each rewrote the list of starts. | They take turns. |

The tests are `TestNewIDsFreeNoPartOfAUnitButANewAddressDoes`, `TestSiteThatGoesBackToTheMiddleOfAMoveHasOneMaster`, `TestStandbyIsLentAllTheStationsOfAUnit` and `TestStartsThatComeTogetherAreAllNoted`. A slip that is undone still joins two substations that have no register in common, until one gets a host name and new ids.

## Two leads

The tests of like substations passed without the check for a repeated register in `followRenamed`, since `unitsAmong` parts such stations anyway. The check matters where the repeated register is on another unit, and that case is now in `TestSubstationsWithOnePrivateAddressAreNotTakenForOneUnit`.

Two processes were once seen to poll one device for a second or two, during successive moves on a site that was half upgraded. That run's logs are gone.
With no ledger but every program upgraded, `TestSuccessiveMovesWithNoLedgerGiveNoUnitTwoReaders` finds no overlap in 100 seeds. A process of the last release makes no claims, and a link to a server of that release grants each at once.
Either gives such an overlap, and the manual named only the first. It now names both, and still says to stop the old process first.
