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

## "Or an older one" was a loss

A lone server has nobody to catch up from, so an older log means that confirmed changes are gone without a word. The test now demands the same log or an error.
Of 6,000 files with a flipped bit near the start of a page, or cut short:

| protection | read as another log |
| --- | --- |
| a CRC on each value | 458 |
| and a fingerprint of the entries in the header | 441 |
| and an empty commit after each write, without the fingerprint | 31 |
| both | one, in some runs: a flipped offset led to the header before, on a freed page |
| both, and the header names its commit | none seen |

Most were bbolt going back one commit when its latest meta page is damaged. Checking both meta pages would notice that, but would lose the whole disk, where the empty commit loses nothing.
It raises the median commit at 1,000 a second from 1.5 to 2.8 ms (three runs each, on a busy machine). The registry changes a few times a day.

A file of several pages also showed that bbolt follows a page that leads back to itself until memory runs out, and allocates a gigabyte for one flipped bit in a size. The first test's file had no branch page.
Its own `Check` recurses through the same pages, so `pages.go` walks them first. With four guards around it, a plain file of checksummed records would now be the smaller choice, except that bbolt must stay to read format 1.
