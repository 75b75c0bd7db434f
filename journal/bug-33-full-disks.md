# Full disks stopped every server

**Found by** our own list of limits, and shown by the check of the operator's tools.

**How it showed.** With every disk full, all three servers exited at the third change, and queries stopped.

**Cause.** A failed write ended the process, though no query needs the disk.

**Fix.** A disk that fails is treated as one that hangs: nothing is acknowledged, and the file is written afresh each second until that works. Starting afresh also avoids trusting a file whose sync has failed.
A change gives up after 10 s, and names the cause.

**Test.** `TestFullDiskHoldsUpChangesUntilItHasRoom`, in place of one that expected the exit.

**Left.** A server still does not start on a full disk, since it could promise nothing.
