# A follower of the audit trail with a filter missed what a restore added

**Found by** reading the fix of the follower.

**How it showed.** `bracket audit --follow --sensor ID` never showed the entries of that sensor that a restore put among the older ones, unless the restore itself changed the sensor.

**Cause.** The follower began again when it was given a restore's entry, and its filter hid that entry. So did a scope.

**Fix.** Each page names the last restore that its search came past, whatever the filters. The follower goes by that alone.

**Test.** `TestFollowerOfOneSensorGetsWhatARestoreAdds`.

**Left.** `--since` goes by each leader's own clock, so it misses the entries of a leader whose clock is slow by more than that time. A follower with no `--since` does not.
