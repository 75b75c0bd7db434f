# A machine with no battery clock missed a jump

**Found by** [the second reader](the-last-seconds-before-a-power-cut-are-a-trade.md#a-second-reading) of the trade about power cuts.

**How it showed.** A station's machine rebooted while all the servers restarted. A meter with a `max_rate` of 1 went from 100 to 200 in those 10 s, and its rate stayed trusted.

**Cause.** The machine [could not tell how long it had been off](a-reboot-with-no-battery-clock-broke-sound-rates.md), so it dropped its saved readings.

**Fix.** A server that is sure of the time puts it in the preamble of each field link. The file of saved readings notes how far the servers' clocks were from the machine's own. After a reboot, a machine that is not sure of the time goes by theirs at both ends. Only a server can list a sensor, so the time is known before the first reading, with any NTP client or none.

Errors lean towards a longer time off, since a short one would break a sound rate. A reading is saved by the earliest of the servers' clocks, and recalled by the latest that has been heard. An error that they share cancels.

**Wrong guess.** We first meant to keep the first reading beside the saved one, and judge the two once the machine's clock was set. That knows only systemd-timesyncd, and trusts the false rate meanwhile. We then meant to compare the server's time with the file's own dates. A server that is five minutes slow would have broken sound rates.

**Cost.** A server's preamble has nine more bytes, and the file one more slot. Older programs skip both, so it needs no level. A machine whose own clock is never set excuses a little more, by 0.1% of the age of its links.
A sound rate can be broken if the servers' clocks are set back during the reboot, or if the machine's ran fast for weeks with no NTP and no new link. That widens replies until an edit, and gives no wrong one.
A tester of the fixes then showed a third way, in known/corrected-server-clock-marks-a-sound-rate.case: a server's clock is fast when the link opens, and is set right afterwards. The cure is to tell the time again during a link, which has not been built. We kept the fix, since the old bug gave wrong answers.

**Left.** If the server that lists the sensors is not sure of the time either, the jump is still missed, as when one small computer runs everything. Judging the two readings later could find it once a clock is set. That was not built.

**Tests.** `TestServersTellAMachineWithNoBatteryHowLongItWasOff`, `TestReadingIsSavedWithTheTimeThatAServerTold` and `TestServerThatKnowsTheTimeTellsItWithItsFirstMessage`. known/mended/jump-across-a-reboot-with-no-battery-is-seen.case failed before, and has a sound meter that moves at nine tenths of its rate. `TestKnownBugRebootHidesAJumpIfNoServerKnowsTheTimeEither` shows what is left.
