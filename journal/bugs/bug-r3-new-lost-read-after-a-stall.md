# A read that is lost just after a stall is repeated late

**Found by** the lead's search of new seeds, as seed 42000670 of `TestStopThatOutlastsTheLinkBreaksNoRate`. It has not been shown on real processes.

**How it showed.** Three queries were refused after all faults had ended, for want of one fed sensor that is read on demand. Every interval was true.

**Cause.** After a restart, a stopped clock and a pause, the station passed on no read for 9 s. The server then took that sensor's lag for 4.6 s.
The next read, at 28.3 s, brought no value. `mayRenew` waits for a multiple of the lag, so that a slow device cannot fill its line. The sensor was not read again until 51.1 s.

**Open.** This is another form of the known refusal after a fault has ended. No fix was tried, since that wait protects slow lines. One to try is to leave a station's own stall out of a sensor's lag.

**Test.** `TestKnownBugLostReadAfterAStallIsRepeatedLate`.
