# Large refusals were slow to read

**Found by** [the checks under pressure](../checking/the-checks-under-pressure-after-the-work-on-speed.md#late-replies-when-two-servers-of-five-are-lost).

**How it showed.** When two of five servers died, the Go client was late with about 3 replies in 1,000. Decoding took 45% of its CPU.

**Cause.** Each refusal names up to 100 sensors twice, and up to 100 stations. `encoding/json` reads the text twice, finds each field by reflection, and allocates each name.

**Options.** Each read a refusal of 100 blockers and 20 stations 4,000 times, twice, on a busy machine.

| reader | CPU for one | allocations | verdict |
| --- | --- | --- | --- |
| `encoding/json` | 130 µs | 271 | |
| Our own for the form that servers write, with `encoding/json` for the rest (073fbc4a) | 32 µs | 13 | It is 290 lines of a second reader, which every new field would have to join. Taken out again. |
| `go-json-experiment/json`, with the old rules | 76 µs | 260 | It has only half of the gain. With its own rules, it reads a null bound as zero. |
| `goccy/go-json` | 34 µs | 252 | Chosen. |

**Fix.** `Reply.UnmarshalJSON` is one call of that library. The public API is unchanged.

**Cost.** The Go client has one more dependency, which uses `unsafe`. It leaves as much garbage as before.

**A second reading of the library.** Its tracker has open reports of crashes when goroutines decode a type for the first time at once, from a table with no lock. In v0.12.0 that table is atomic, so do not go back to an older release. Our search found no reports on this one, which is recent.
It copies its input and each string. So 3,000 kept ids and groups' names held none of their 10 kB replies. It also parses numbers itself, and gave the same bits for three million floats and integers.
`TestRepliesThatAreReadAtOnceShareNothing` passed in 30 fresh processes under the race detector. Its licence is MIT. A release's list of dependencies is made from the program, so it needs no edit.

**What it gained.** These runs had our own reader, and were not repeated with the library. We ran `day` (seed 7311) at 13,000 queries a second, on five servers and four partitions, and killed two servers at 33 s. The sender had three of a separate machine's 32 cores. The two builds ran in turn, and no reply was wrong.

| three runs of 623,875 queries | before | after |
| --- | --- | --- |
| late | 1,769, 15,692, 3,932 | 32, 24, 10 |
| late by less than a freeze of the machine | 0, 5,438, 1,018 | 51, 12, 0 |
| the sender's CPU in the 16 s around the loss | 31.6, 34.3, 34.6 s | 19.9, 21.9, 21.3 s |
| the cores' wait for their host | 71, 191, 216 s | 43, 107, 22 s |

The host took more from the old build's runs, so compare its first with the new one's second. A few tens are still late, in the second in which the waiting queries are all refused. We did not trace those.

**Tests.** `TestReadingAgreesWithEncodingJSON` and a fuzz test compare the library with `encoding/json`. They agreed on 300,000 damaged replies. The library saves time and not allocations, so no count can guard the gain, and only `BenchmarkReadingARefusal` shows it.
