# A split unit was forgotten

**Who found it.** The tester of the fix for [a unit that was partly moved](part-of-a-unit-was-moved.md).

**How it showed.** These ran on real processes, with 18 registers on three serial lines and no fault.

| the edits | before | after |
| --- | --- | --- |
| One gives each unit's registers to two other processes. | 12 wrong | 0 wrong, and 9 wait |
| One gives half to a second process, and the next gives the rest to a third. | 10 wrong | 0 wrong, and 9 wait |
| One process reads each unit at two stations, and one station's part goes to another process. | 11 wrong | 0 wrong, and 9 wait |
| A unit is split, and the address of the part that stayed is mistyped and put back. | two masters | one master |
| Two stations of one process swap some registers, and a process with another name replaces it. | 18 unknown for good, with no wait named | all are read |

The simulated world showed two more. A split was forgotten if both parts got a new address, or if the old station claimed only some of its devices for a moment.

**The cause.** A split was a note on the old station's tenure, under the unit's address, that some sensors must wait for it. So it ended when that station lost the address, and two stations could each have a note against the other.

**The fix.** The ledger keeps the ids of all the unit's sensors, until they are at one station again or are all retired. No claim alters that list. Of the stations that have them at one address, one leads: the one that has been reading the unit, or else the first by name. The others read only in its place.

**One more that the new search found.** A station that has had an address never waited for another, even if it had shared that very unit with the other and then left. When the rest followed, it read beside a process that had not let go. It now waits.

**What it costs.** A tenure has one more field. Sensors that one process has read at one address stay a unit if they are then shared out among substations which really have that private address each. All but one then wait, until they get other ids.

**What is left.** A unit that moves whole, and is split before its new station has read it, looks like one that was listed twice from the start. Its `sole_master` is then false, which is a known issue.
A site that is rebuilt from an inventory file has no ledger, and a move from a process that has been cut off ever since gave 16 wrong answers. That has the same bytes as a new site whose first station was a slip, and is listed as a known issue.

**The tests.** `TestSplitUnitHasOneMasterWhereverItsPartsGo`, `TestSplitOutlastsAClaimOfOnlySomeDevices`, `TestSplitOutlastsARestoreAndTheStationThatItLeft`, `TestStationsThatHaveSwappedRegistersDoNotWaitForEachOther`, `TestStationThatHasLeftItsTwinWaitsForTheRestOfTheUnit` and the case `unit-that-goes-two-ways-has-one-master` all failed before.
`TestSerialUnitHasOneMasterWhateverEditsPartIt` searches edits, assignments and restarts, and wants exactly one master after each.
