# A new inventory was joined to an earlier instant

**Found by** the check of the suspects in the core.

**How it showed.** A load moved from b to a, and b was retired, while a query waited. The answer was `[100, 100]` for a sum that was never under 600.

**Cause.** A waiter was resolved against the new inventory and kept its old instant. A second try could also reach back across the change by its `age_ms`.

**Fix.** The planner notes when it took an inventory on. A new query takes no instant before that, nor does a waiting one whose sensors, groups or weights changed.
The same mistake had a mirror: a round that went on with the old inventory could move its instant past the change. It now starts again.

**Test.** `TestNewInventoryIsNeverJoinedToAnEarlierInstant`.

**Cost.** A query whose sensors change loses the probes that it had sent, and a second try just after any change cannot use an earlier instant.
