# A plain restore undid confirmed edits

**Found by** the checks of the operator's tools and of a control room's shift.

**How it showed.** After 50 added sensors, a patch and a mark, `bracket restore` exited 0 and left 2 of 52 sensors.

**Cause.** The guard ran only with `--trust-tokens`, though the manual promised it for every restore.

**Fix.** Every restore is checked against the history of edits. A cluster whose history does not reach back to its first inventory counts the missing part as having changed everything.

**Tests.** `TestRestoreUndoesNoEditUnasked`, `TestEditsFromBeforeTheHistoryCountAsEverything`.
