# A reply used a sensor that its inventory version had out of service

**Found by** the last check of a record against every promise, in 5 of 58,000 replies under edits and faults.

**How it showed.** A refusal's `explain` had a narrow interval for a sensor, and its `inventory_version` was one in which that sensor was out of service.
In the three cases that we looked at, the query had waited across the sensor's return. Every interval held the true value.

**Fixed** by [one rule for queries that wait across an edit](a-query-waits-across-an-edit.md).

**A false alarm.** The same run had a lone server's inventory version fall. The check had put an old copy in place of its only disk, which is the known issue about old disks.
