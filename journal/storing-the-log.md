# Storing the log

**Problem.** The log needs one ordered store that syncs, notices damage, and fails cleanly when the disk is full.

| | bbolt 1.5.0 | Pebble 2.1.7 |
| --- | --- | --- |
| synced 500-byte write, median of 2,000, three runs on a busy machine | 0.36 to 0.57 ms | 0.21 to 0.28 ms |
| the same, 99th percentile | 4.0 to 5.4 ms | 1.5 to 2.5 ms |
| modules linked, itself included | 2 | 31 |

Pebble is about twice as fast; bbolt syncs twice a commit. I had built on bbolt before measuring, and kept it: waiting writes share
one commit, so 1,000 proposals a second commit in a median of 1.2 ms, and it has no background work that could fail apart from a write.

**What bbolt lacks** is checksums, and it panics on a damaged page. So each value carries a CRC, the old file is only ever read, and
each start and snapshot writes a new one. That also keeps the file from growing. In a test of 3,000 damaged files, each was either
noticed, or read as the same log or an older one.
