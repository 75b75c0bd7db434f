# A spread at its limits was too wide

**Found by** the author of `spread`, and kept as a known issue. Two sensors with limits of 0 to 100 and 40 to 60 can be at most 60 apart. A refusal that had only the limits said 100.

**Cause.** Such a refusal is made from the sorted ends of the limits, which do not show that the lowest and the highest are one sensor's.

**Fix.** A question keeps the limits that hold all the others, if there are such, and joins them across partitions and stretches. If they are the outermost ends, the bound pairs each with the second end on the other side, as a round already did.

**Cost.** A new spread takes one more pass over its members, away from the planner.

**Test.** `TestSpreadAtTheLimitsIsTheWidestThatTwoSensorsCanMake` compares whole, divided and stretched sites with every pair of sensors. It fails without the fix.
