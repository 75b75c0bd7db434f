# A station that reads only on demand went back to an older reading

**Found by** the attempt to break the device fixes, as a lead.

**How it showed.** A read took 7.5 s, with `--wait 10s`. Meanwhile a second copy of the station started, read the meter and ended. The first took the station back,
and its reply replaced the newer one: [243.3, 245.5] was followed by [149.2, 316.4], 7.5 s old, in 3 of 3 tries. The interval was true, but broke promise 4.
A read of 4.5 s did not show it, since taking a station back takes about as long.

**Cause.** `readAfresh` knew a station of real devices by its having had a periodic sample.

**Fix.** It also goes by the sensors' sources, so reads that are under way are dropped.

**Test.** `TestStationThatHasHadNoSampleDropsItsReadsAfterARival`.

**Cost.** Such a station reads again one round trip later after a blackout or a rival, as others do.
