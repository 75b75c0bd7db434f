# Tests that did not look

A reading of the project's own records listed tests that could hide a bug. This is what became of each that has no entry of its own.

| test | what it could hide | now |
| --- | --- | --- |
| The race detector's run | It left out the cluster, standing questions, the command, and the Modbus, OPC UA and IEC 104 drivers. | All are raced, and a race counts in a process that a test has started too. The first run found none, and every test passed. A test that only misses a deadline under the detector still fails nothing. |
| `TestChaos` | An operator chose between two logs, and nothing looked at the other. | Each of its changes must be kept or set aside. That fails if a disk keeps no copy, and 1,500 new seeds pass. |
| The groups' simulation | It did not check that versions rise. | That was mended before the release: each verdict is held to the newest version that any caller had been shown. |
| The independent audit | It does not know `spread`. | Left. It stops with an error at such a query, so it passes nothing. |

**One check became narrower.** The simulations of overload took 19 minutes under the detector, which doubled CI's time. They have threads only where a flood of frames is applied on several cores.
The search of overloads reaches that with every seed that it had, and is still raced in full, with the cold start. The other scenes run without the detector.
