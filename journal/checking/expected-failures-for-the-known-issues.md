# Expected failures for the known issues that had none

About sixty rows of the known issues named no test, or only a measurement or a passing test. We tried each that a simulation or a unit test could show in seconds, and 24 now have an expected failure.
No row was deleted. The scenes of the simulation were also run on six other seeds, and the two overloads on three, so that a change of timing is unlikely to end one.

## What differed from its row

**A station that gains its first sensors after all the servers have restarted.** The row said 5 s, and a slow knock had been blamed. That did not show in 12 simulated scenes with a blackout, nor in 8 restarts of three real servers of each earlier release, where a new Modbus meter was answered within 0.1 s.
On b8fdbc17 it took 7.4, 5.8, 1.9 and 1.0 s when the meter was added 0.2, 2, 5 and 8 s after an orderly restart, and much the same after a crash.
That is the [wait for loans](../bugs/only-the-lender-knew-of-a-loan.md), which is a recorded cost of a fix and holds for any station. The row now describes it.

**A flood of new counts on one core.** Other callers lose 5 to 13% of their answers on four seeds of the simulation, whose cores are slow. The row had only the 2% of a real core.

**An aged reply that widens late.** It shows when a whole station falls silent. A lone sensor's station tells of it within two seconds.

## What is left, and why

| rows | why |
| --- | --- |
| A standby's stations, a replaced machine, a log that takes no write, a DNP3 search for floats, partial MQTT messages, a restart inside a margin, two numbers for a hold, and a reboot with no battery clock | The passing test that each names already demands that very behaviour. |
| A link that is barely wide enough | Its recovery takes 2, 4 and 8 s on three other seeds, so an expected failure would end with any change of timing. The row keeps its command. |
| Nine servers, a frozen caller, 10,000 waiting queries, 500,000 silent sensors, 100,000 that move, many standing decisions or groups, scripts that fill the servers, narrow lines between servers, hundreds of field processes, and the costs of ages | Each needs a full site, real cores or many runs. |
| A min whose sensors are slow | It shows in one run of twenty. |
| Two sign-ins to the console, Java's certificates, an assignment that restarts stations, the bytes of a strict station, and the two rows on alerts after a rebuild or an edit of labels | Each needs a browser, Java, Prometheus or real processes. |
| A heartbeat with `poll_ms` after a restart | The simulated field cannot read a source on demand. |
| Floods of sums with weights, and an old reading after a move and back | Not tried. |
