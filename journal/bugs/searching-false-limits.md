# A search in which the truth breaks the inventory

The random searches kept the truth inside the limits, even under a reading outside them, since a server that has not heard cannot be blamed. The search of breaches had no second tries, never narrowed a limit, and asked about one sensor at a time.
So none could see a reply that was false only of its instant, or only after an edit.

`TestWhatIsKnownToBeFalseIsNeverReliedOn` lets the truth leave the limits and break the rates. It has periodic, on-demand, fed and linked sensors, overlapping queries and second tries.
Edits narrow and widen limits, move sensors, and regroup partitions, while a minority of servers is lost, stations are cut and every disk is full.

Each sensor rests for some seconds at a value that it never has again, and one more counts the time. A reply must fit one instant of its window. It is excused a value only if no reply had shown that before the query reached its server,
or if the rate had not yet raised its alarm. The healed site must then answer exactly, and name no sensor.

On the last release, 27 of the first 60 seeds failed: 26 for a denied value, and one for a verdict before any reading. It also found five gaps in the fix, four of them among about 1,200 further seeds:

- A sensor that moved away and back kept the older of two traces.
- A sensor that moved to a lost partition was judged by nobody.
- A server that had been cut off told the others its stale traces, which replaced theirs. It now keeps those to itself.
- The stretches of two quick edits had the same place, so the first seemed to keep the second safe, and its end removed both.
- When a new excursion was logged, its reading also closed the open samples of the one before.

After those fixes, 200 more seeds gave one failure, which was the judge's. In seed 5061 a bound at 6 s happened to equal the value that the sensor took at 24 s, and so passed for a showing of it. A value now counts as shown only once it has come.

The simulated field has no real devices that are read on demand, so those have their own tests in `internal/engine/node`. The search never restarts all the holders of a reading at once, which would lose it.
