# A sensor was named in `out_of_range` although it had never left its limits

A check of healing and ages saw this after limits were narrowed, and did not trace it. We narrowed the limits of fed sensors on real processes, some silent and some with bad readings, and read the other paths. There are two forms.

**After a restore, every silent sensor whose limits had been narrowed was named.** The ledger tells former limits from a reading by the place of their stretch, and a backup leaves places out. From level 3 a backup lists those stretches, and a restore marks them again.
A backup of an earlier level cannot say, since older releases must be able to check its sum. `TestRestoreTellsNarrowedLimitsFromAReading` fails without the fix.

**A fed sensor is named if its newest value is outside the new limits.** It read 700, fell silent, and had its `max` narrowed from 1,000 to 500. Its station still holds the 700, and tells of it. The same happens after a bad reading that may be the older of the two. A silent sensor whose last value is inside the new limits is not named.

We left that. The name is true of the present limits, and a live sensor at 700 is named too. The station's word is also all that protects the bound if the log has lost the former limits, as after a rebuild from a file.
A server cannot drop the word either when the logged limits hold it, because their end may already be on its way to the log. The manual now says when such a sensor is named.
