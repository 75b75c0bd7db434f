# Part of a unit was moved

**Who found it.** The developer who fixed the other moves, from a lead that nobody had tried.

**How it showed.** An edit gave three of each unit's six registers to another field process, with no fault at all. Both polled the serial servers for good, and 16 or 17 of 18 registers were answered wrongly.

**The cause.** A move waited only for a device that its old station had lost. The same address at two stations was taken for two devices, since substations reuse private addresses. But the edit itself shows that they are one, and it makes the sources' `sole_master` false without anyone saying so.

**The fix.** The ledger notes the sensors that leave the rest of a unit behind, by an edit or because their station is assigned elsewhere. They are read only in the place that has the rest. The command and the refusals name that process, and say to move the rest too. An operator's word that it is stopped does not end this, since it would start again.

**What I decided against.**

- Refusing the change. The servers often do not know which process will host a new station, or whether the two share a device folder. A move in two steps would be refused too.
- Doing this for every kind of device. The manual recommends one Modbus TCP gateway for two masters, and an RTU may keep its masters apart. So it applies only to `framing=rtu`, where a second master is never sound.

**What it costs.** The part that moved is unknown until the rest follows. The part that stayed is answered throughout.

**What is left.** A tester found [more ways to split one](a-split-unit-was-forgotten.md), which are fixed. A unit that is listed at two processes from the start, or under new ids or another address, still looks like two units. Its `sole_master` is then false, which is a known issue.

**The tests.** `TestPartOfASerialUnitIsNotReadElsewhereUntilTheRestFollows`, and the case `part-of-a-unit-waits-for-the-rest`, which failed before. For sound equipment there are `TestPartOfAUnitIsReadWhereRepliesAreKeptApart` and `TestUnitThatOneProcessReadsAtTwoStationsOutlastsItsMachine`.
