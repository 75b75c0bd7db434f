# One lost reply refused new samples for 10 s

The check for regressions found it. After a Modbus meter lost one reply, every query with `sampled_after` was refused for about 10 s, although the meter was read each second.

The read that timed out counted as a measurement from seconds before its period, and the station kept that bound for later samples.
Now only a value dates samples, as was already so for fed sensors. A failed read gives the limits, which need no date.

`TestOnlyAValueMakesSamplesSeemEarly` shows it. The fix costs nothing.
