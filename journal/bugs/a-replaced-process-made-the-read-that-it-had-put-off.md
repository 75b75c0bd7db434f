# A replaced process made the read that it had put off

**Who found it.** The seeded simulation, in [one seed of 600](../checking/tests-that-did-not-look.md) that had edits, ages and when-asked sensors together.

**How it showed.** Two replies gave a when-asked meter's reading of 0, which still stood. But another copy of the field process had just read 0.045, and the promise speaks of the latest reading.

**A wrong guess.** We had thought that a lagging server had asked the old copy. The trace shows that none did. The probe came 0.4 s before the second copy started, and had to wait for the end of a period.

**The cause.** A process heard that it had lost a station only when it next spoke or pinged. A when-asked station is silent, so the first thing that it said was the report of that read, which was rightly thrown away.

**The fix.** The server that has the old process's link tells it as soon as it applies the new one's first frame, if the station has when-asked sensors. The process then drops what it had put off.
A simulated when-asked sensor now counts as a device for that, since each process makes its own requests. It had been treated like one that takes the same samples for every process.
I first made it one in every respect. A blackout then no longer left it refused for a period, so that known issue may concern only simulated sensors. I left that as it was.

**What it costs.** One order for each such station, at a takeover.

**What is left.** The order cannot reach a process that is cut off, and may cross its read. Take two runs in which a process falls silent and another takes its station. In one it has died, and in the other it makes the read that it had put off.
The servers and the new process have the same bytes in both. Only refusing for a whole period after each restart would be safe, and a period can be an hour.
At level 3 a Modbus unit or an RTU is not affected, since the new process reads it only once the old has let go. Elsewhere the reply still gives a real reading that is under a period old, and no caller ever sees the other.

**A second reader does not agree** that no fix is possible. The argument leaves out the old process, which can tell that it is cut off. `driver.read` sleeps until the period ends, and then reads without asking anyone.
It could first ping, and read only if a server answers that the station is still its own. A read that no server could receive serves nobody, so the cost is one round trip, which can be made just before the period ends.
An answer could still cross a takeover. To close that too, the answer would hold for a short lease, which a new process waits out before its first when-asked read. That is seconds, and not a period.
Nobody has tried it, so this is a bug with a fix still to be made.

**The tests.** `TestReplacedProcessDropsTheReadThatItPutOff` has a scene and the seed. The rest is `TestKnownBugReplacedProcessThatIsCutOffMakesTheReadThatItPutOff`.
