# The audit trail dropped the wrong entries, and slowly

**Found by** the check at peak size, the follower of leads, and the reading of the manual's limits.

**How it showed.** One operator's flood could push out everybody's entries. With the lists full, one large edit stalled the registry for 7 s, and each restart for 15.
A lone server that started once with a fast clock erased the whole trail.

**Causes.** The oldest page went first, whoever's it was. Lists were dropped one at a time, with two searches of all of them for each. A median of one clock is that clock.

**Fix.** One rule in `trail/shed.go` serves both limits. A caller that has over an eighth of the limit pushes out only its own, and any other takes from the caller that has most.
Taking always from the largest would let a flood halve a busy script's history. With no share at all, whoever filled the trail would keep the others out.
All that goes is chosen first, and removed in one pass. A server with no second clock drops only what it has seen grow old, by its running time.

It needs no level. While releases are mixed, servers with a full trail may keep different old entries, and nothing else depends on those.

**Cost.** A full trail is packed again once in about 30,000 changes, and then loses a sixteenth. A lone server that is restarted more often than `--audit-days` keeps entries for longer.

**Tests.** `TestAFloodPushesOutOnlyItsOwnEntries`, `TestACallerWithManyListsLosesNoneToAFlood` and `TestLoneServerForgetsOnlyWhatItHasSeenGrowOld`.
