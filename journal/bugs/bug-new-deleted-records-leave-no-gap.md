# Records that were deleted by hand left no gap

**Found by** the attempt to break the fix that keeps the time at which the record began.

**How it showed.** After all segments were deleted and the server restarted, `kept_from_ms` still vouched for the deleted time.

**Cause.** A folder with no segment was taken for one that had never had any.

**Fix.** An empty file, `used`, tells them apart. `TestRecordsThatWereDeletedByHandAreAGap` shows it.

**Rejected.** Beginning anew whenever there is no segment would bring the false gap back for a server that has had no query.
