# A restore blinded a replacement machine

**Who found it.** The check of the fix for moved meters.

**How it showed.** A field machine was replaced after a backup, and the two ran together for a moment. When that backup was later restored, all 18 sensors stayed unknown, and the new machine waited for its own name.

**The cause.** The restore brought back the old machine's tenure, as reading and with no lease. A process that has met a rival waits without end for such a holder. But the backup was older than their meeting, so it could not say who keeps to a lease.

**The fix.** A tenure from a backup is marked until it is claimed again. A process that has met a rival waits for it only as long as for a lease. Moved devices wait as before.

**What I decided against.** Restoring every tenure as shared would give each station a lease for good.

**What it costs.** A tenure has one more field. Such a process waits up to 7 s after a restore.

**The test.** `TestReplacementReadsAfterABackupOfItsForerunnerIsRestored`.
