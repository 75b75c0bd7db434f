# One point was counted twice

**Found by** the checks of the polled connectors and of leads.

**How it showed.** A load of 100 was summed as 200: once after an edit added a twin and a neighbour of an on-demand register, and once when a row was copied to another station of the same process.

**Cause.** A sensor's claim on its point belonged to its reader, and ended with that reader or with a failed read, while the servers kept the value. Equal spellings were left to the inventory, which compares them only within a station.

**Fix.** A claim belongs to the row, and lasts while any reader has that row. Any two sensors of a process that reach one point are twins.
The same goes for a point on the sensor link, and a value at a broker, whose twins give bad readings. A key of the feed may still be shared, as its manual has always said.

**Test.** `TestTwinIsNoticedHoweverItsSiblingHasFared`, and `twins_test.go` in `hub` and in `feed`.

**Cost.** A site that lists one point under two stations of a process on purpose now has both unknown, and the log names them.
