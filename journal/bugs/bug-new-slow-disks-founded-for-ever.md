# Slow disks founded one group after another

**Found by** the last check of the operator's tools. It came from [the fix for a full disk that kept a sound server out](bug-new-full-disk-stalls-the-log.md).

**How it showed.** Three servers restarted on disks that took 2 s for each sync. After 180 s there was no lasting leader, and one server refused everything. The release before was back in about 115 s.

**Cause.** A leader left its seat after a fixed 10 s with no commit. A new group's first commit waits for a snapshot, which took longer, and an invitee that had been late made up the majority that could found again.

**Fix.** `stallPatience` adds eight times what the leader's own promise took at the founding. It also doubles with each group that the server has lately seen led and replaced, so any disk that works gets through, up to 160 s.

**Tests.** `TestDisksSlowerThanAStallDoNotFoundForEver` fails without the first part, and `TestSlowSnapshotsDoNotFoundForEver` without the second.

**A first try** only doubled. The cluster came back, but after three foundings and 191 to 213 s. With both it takes one, and 113 s.

**Cost.** If a full disk keeps a sound server out within ten minutes of a founding that its leader lived through, that lasts 20 s or more, not 10 s.

**Limit.** At 3 s a sync every server answered, and there was one founding, but no change had been taken after 300 s. The release before did the same.
