# A reboot with no battery clock broke sound rates

**Found by** a tester who read [the saving of readings](a-saved-reading-was-ten-minutes-old.md). It was shown by a unit test, and not on such a machine.

**How it showed.** Many small computers resume their wall clock from about their last shutdown, until NTP sets it. A station that was off for an hour then takes its saved reading for seconds old. Any sensor that has moved meanwhile is marked as having broken its rate, until an operator edits it.

**Cause.** The wall clock was trusted to count the time off.

**Fix.** The file names the boot that wrote it. A reading of another boot is used only if the machine has a hardware clock that has kept its time, or systemd-timesyncd has set the clock. Otherwise the time away is unknown, and no movement proves a jump.

**Turned down.** `adjtimex` tells of any NTP client, but the packaged service has `ProtectClock`, which forbids it. A boot that seems to follow the saving at once is no sign, since a shutdown can take longer than a sound reboot. The field link carries no server's wall clock.

**Cost.** Such a machine misses a jump across its reboot, if all the servers have restarted too. So does one that has no hardware clock and uses another NTP client. The release missed those on every machine.

**Tests.** `TestReadingFromBeforeARebootIsRecalledOnlyIfTheClockCountedTheTimeOff` and `TestWallClockOutlastsBootsWithABatteryOrOnceItIsSet`.
