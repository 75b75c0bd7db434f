# The record lacked replies and admitted no gap

**Found by** the check of clocks and the record, and the design review.

**Rule.** Every reply that is not in the record lies in a gap, and a stop is finished only once the disk has every gap. The code had tried each write once, and had trusted one reading of the wall clock.

| case | cause | fix |
| --- | --- | --- |
| `restart-forgets-an-unwritten-gap` | A gap that could not be written was not tried again. | It is tried before each block. The mark of an unfinished start is renamed, and so needs no new file. |
| `failed-sync-of-the-record-is-forgotten` | A failed sync dropped its path. | What could not be synced is a gap. A second sync would prove nothing, since the kernel may drop the pages. |
| `boot-in-the-past-hides-a-crash` | The gap was cut off at a wrong present. | It runs to 35 s after the last record, and a start is dated again when the clock is set. |
| `boot-in-1970-hides-deleted-replies` | `kept_from_ms` was the earliest time kept. | The latest time deleted is stored. |
| `restart-drops-a-shown-no` | Noes that waited for word of being shown were dropped at a stop. | They make a gap. |
| `folder-put-back-hides-a-hole` | An old copy looks whole. | Servers remember each other's starts, on a stream that 8a76d5be skips. |

**What failed.** The last case still failed with that stream, because its search came within 100 ms of the start. A search now waits up to 2 s after a start for the others' word.
Putting the starts in the registry's log would have needed a new level.

**Tests.** `TestEveryLostReplyIsAdmitted` is a seeded search of full disks, crashes, wrong clocks and deletions. It and `TestAFailedSyncIsAGapEvenIfTheNextSucceeds` fail on 8a76d5be.
`starts_test.go` and `TestAServerThatHearsNobodyKnowsWhichNoesItMayOwe` test new code, so only their cases were seen to fail there.

**Cost.** Each server sends each other a small message every 10 s. An orderly stop can leave a short gap if a standing no was on its way.

**Later.** A crash, unlike a stop, still dropped waiting noes that were older than the server's last record. The time of the oldest is now noted before each block, and a crash's gap begins there.
See `TestGapOfACrashHasTheRepliesThatWereOwed`, which failed first. A lone server's folder has [a page of its own](bug-r3-13-lone-folder-put-back.md).
