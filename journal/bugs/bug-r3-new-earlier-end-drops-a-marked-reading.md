# The end of an earlier excursion dropped a marked reading

**Found by** the fixer, in reading how ended breaches are told from lost ones, and shown on a real server (`earlier-end-drops-a-marked-reading`).
A meter read 120, and then 10. The disk filled, the meter read 150, and the server restarted with its station away. It answered 0 to 100.

**Cause.** A mark kept a stretch's readings, but not its place among the station's frames. So it seemed older than every end that the ledger remembered.

**Fix.** The mark's name now has the place too.

**Test.** `TestMarkedReadingIsEndedOnlyByALaterValue`, which failed first.
