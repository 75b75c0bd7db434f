# Large refusals were slow to read

**Found by** [the checks under pressure](../checking/the-checks-under-pressure-after-the-work-on-speed.md#late-replies-when-two-servers-of-five-are-lost).

**How it showed.** When two of five servers died, the Go client was late with about 3 replies in 1,000. Decoding took 45% of its CPU.

**Cause.** Each refusal names up to 100 sensors twice, and up to 100 stations. `encoding/json` reads the text twice, finds each field by reflection, and allocates each name.

**Fix.** `api/quickread.go` reads the form that servers write, in one pass. The names share one copy of the text. Anything else, such as an escape, a space, a ranking or a field of a later release, is left to `encoding/json`, so the result is always what that would give.
An id or a group's value is copied, since servers and callers keep those without their replies. The public API is unchanged.

**What it gained.** We ran `day` (seed 7311) at 13,000 queries a second, on five servers and four partitions, and killed two servers at 33 s. The sender had three of a separate machine's 32 cores. The two builds ran in turn, and no reply was wrong.

| three runs of 623,875 queries | before | after |
| --- | --- | --- |
| late | 1,769, 15,692, 3,932 | 32, 24, 10 |
| late by less than a freeze of the machine | 0, 5,438, 1,018 | 51, 12, 0 |
| the sender's CPU in the 16 s around the loss | 31.6, 34.3, 34.6 s | 19.9, 21.9, 21.3 s |
| the cores' wait for their host | 71, 191, 216 s | 43, 107, 22 s |

The host took more from the old build's runs, so compare its first with the new one's second. A few tens are still late, in the second in which the waiting queries are all refused. We did not trace those.

**Tests.** `TestLargeRefusalIsReadWithFewAllocations` counted 251 and 352 allocations, and now allows 20. `TestQuickReadingAgreesWithEncodingJSON` and a fuzz test compare the two readers on damaged replies.
