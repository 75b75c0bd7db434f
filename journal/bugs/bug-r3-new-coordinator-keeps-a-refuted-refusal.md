# A coordinator sent a refusal whose rate had been refuted

**Found by** the check of the core, by reading. A query on a divided site keeps the narrowest refusal of the instants that it has tried. That could rest on a rate or a limit that a later read had shown to be false.

**Cause.** A whole site's planner drops such a refusal, but no report told a coordinator of a refutation.

**Fix.** A report now has the number of the latest refutation at the question's stations, and the coordinator drops what it has kept when that changes. An older server skips the field, so no level is needed.

**Test.** `TestEarlierRefusalIsDroppedOnceItsRateIsRefuted`, which fails without the drop.
