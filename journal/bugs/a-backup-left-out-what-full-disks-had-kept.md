# A backup left out what full disks had kept

**Found by** the last check of a record, on real processes, from an earlier tester's reading of the code. The release has it too.

**How it showed.** The servers' disks were full when a meter with a `max` of 560 read 965, and its station then died. A backup was made, and restored on empty disks. `max(load) > 600` was then answered no.

**Cause.** A full disk keeps such a reading beside the log, and a backup held only the log's.

**Fix.** A backup now adds what its server keeps beside the log, except for readings that the log knows to be over, and sensors that are gone. The format is unchanged.
That also covers a backup with `--allow-stale` from a server that has restarted with no majority. A reading takes up to half a second to be kept beside the log.

**Tests.** `TestBackupHasAReadingThatTheLogHasNotTaken` and known/mended/backup-of-full-disks-forgets-a-reading.case both failed before.
