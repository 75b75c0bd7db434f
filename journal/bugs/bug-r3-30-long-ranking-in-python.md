# A long ranking reached the Python client too late

**Who found it.** The check of the clients.

**How it showed.** Python refused a ranking of 19,971 sensors in 3,994 groups as `no_server`, although plain HTTP got it in time.

**Cause.** The server left 1.5 µs for each listed sensor on the way back. Python needs 3 to 7 µs, or 60 to 140 ms in all, mostly in its garbage collector. Building the objects without their constructor gained nothing.

**Fix.** The way back has 7 µs for each ranked sensor after the first 100. The test is `TestLongRankingLeavesItsCallerTimeToReadIt`.

**Cost.** A ranking of 1,000 has 5 ms less for its probes.
