# A disk that filled forgot what other serial units owed

**Found by** reading [the fix for a serial line on a full disk](bug-new-serial-line-on-a-full-disk.md), as a lead.

**How it showed.** In a test, not on real processes. Two processes ended while unit 1 was slow. The device folder filled, and a check read unit 2.
The next station then read 20 for a register of 77, and 77 for one of 99. With room, it read both truly.

**Cause.** The first write that failed emptied the list of owed replies, and left a time only for the unit that was being asked.

**Fix.** When a whole list is given up, every unit in it gets its time, before the file is emptied (`recordTimeOnly`).
That is done only then. Doing it at each request would let one process keep others from a unit for as long as it runs.

**Test.** `TestDiskThatFillsForgetsNoOtherUnitsReplies`. A first try, with checks that all asked for one table, showed nothing: the station's read of the other table put it in step.

**Cost.** A unit that owes a reply as the disk fills is left unread for twice `--wait`.
