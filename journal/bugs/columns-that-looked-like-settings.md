# Columns that looked like settings were passed over

**Found by** the check of reports and files.

**How it showed.** Each of these files was confirmed:

- `substation,feeder,capacity` gave the substations two numbers, and left the feeders' capacities as they were.
- A DNP3 list with `Variation` 6 was read as whole numbers, so 0.97 was answered as 0.
- A file of points with a column `sensor` showed the whole question's alarm at each meter's address.
- `Read mode` with `when_asked` became a label, and the device was polled.

A file of groups with remarks or row numbers was refused with no remedy.

**Cause.** Only the inventory asked whether a column looked like a setting, and its table knew neither DNP3 nor `when_asked`. A file of groups took its first label and made numbers of the rest. A file of points ignored whatever it did not know.

**Fix.** All three now use the tables of sheet/settings.go and sheet/headings.go. A cell that says only what is done anyway still applies, such as a `Slave ID` of 1. A file of groups with two labels is refused, unless one is also the name of a number. A point's unit of measure is compared with its answer's when the publisher starts.

We first meant to refuse "float" beside any source of whole numbers. But a SCADA's tag is often a float whose Modbus register is a scaled integer. So the rule holds only where the type was left to its default.

**Cost.** A few files that were read rightly now need a heading changed, since they could mean two things: a note headed `sensor` among points, and a group's new number that is named like a label, a factor or an offset.

**Tests.** `TestColumnThatLooksLikeASettingIsAppliedOrRefusedByName` walks one table of headings through all three kinds of file. `TestLabelThatAgreesWithItsRowOrWasExportedStillApplies` and `TestNumberWithALabelsNameIsNoSecondLabel` keep sound files applying.

## A number that names the groups

**Found by** the check of the later fixes. The sensors had `number:feeder` and a plain label `rating`. The file `feeder,rating` was confirmed, and gave the group `rating=400` a number `feeder`. The release before read it rightly. `substation,feeder,capacity` still went to the substations, and `feeder,capacity` was refused if the sensors had both as numbers.

**Cause.** The fix above let any plain label silently outrank a column that was one of the sensors' numbers.

**Fix.** The first such column names the groups, as it used to. A later plain label is always a rival. A later number of the sensors is one if its cells could name groups: none is empty or repeated, and some sensor has one of them. A file with a rival is refused. Headings alone could not do, since `substation,feeder,capacity` and `feeder,capacity,trip` have the same shape. The refusal of a column such as `meters` now offers `number:meters`.

**Cost.** `trip,feeder` has the shape of `feeder,rating`, so it now needs `number:trip`, unless some group has that number. Two rows of the tests above expected it to apply, and now expect the refusal.

**Test.** `TestSensorsNumberNamesTheGroupsOnlyIfNoOtherColumnCould`.

## Floats under other words

**Found by** the check of the later fixes. A DNP3 list that says `REAL` under `Type`, `FP32` or `30/5` still applied, and 0.97 was answered as 0. No list of words will end that.

That is [fixed in the driver](a-dnp3-float-lost-its-fraction.md). The refusal of the usual words stays, since an outstation that scales its integers would be read as those.
