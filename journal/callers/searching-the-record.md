# Searching the record of replies

**Problem.** A search stops after 3 s. It read 400,000 records in 160 ms, so a search with few matches gave up long before the end of the 20 hours that are kept.

**Where the time went.** `BenchmarkSearch` records one server's 1,000 replies a second, with 160 questions and four callers. In its profile, gob took half of the searches' time and zstd a third.
There were two speeds. A block that lacks one of the filter's words was only decompressed, at 0.12 µs a record. A block that has all the words was decoded, at 1 µs a record.
So the worst case was an ordinary question: "when was this standing question refused?" Its name and the word "refusal" are both in every block, though never in one record.

**Roofline.** Twenty hours are 72 million records in 471 files, or 2 GB. At an assumed 5 GB/s, just copying them from the page cache takes 0.4 s, and from a disk of 500 MB/s it takes 4 s.
Decompressing them takes 9 s of a core. No faster decoder could therefore be enough: the blocks must stay unread. All that a search needs to know is a few hundred distinct entries for each file, about 6 MB in all.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
| --- | --- |
| Decode on all cores | It needs 9 to 70 core-seconds, on a server that must keep deadlines. |
| Skip files by the rankings that their summaries already have | They lack the text of a standing question's query, and cannot say who asked what or with which result. |
| A Bloom filter of words | `--question` matches any part of a text, and separate words miss the worst case above. |
| A new block format with a dictionary | It still reads 2 GB, and the last release could not read it. |
| An index of kinds in each summary (chosen) | |

A *kind* is all that a filter sees of a record except its time: token, client, standing question, query and status. For each kind the index has 64 bits that say which blocks hold it.
A block's bit comes from the time in its header. A search tests each kind once with the same function that tests records, and opens only the blocks whose bits are set.
After about 5,000 kinds in a file the index leaves out the queries' texts, so that a flood of distinct questions does not spoil a search by caller. If that overflows too, it marks the block as one that must always be read.

The index is a new field of the summary's heading, and the blocks are unchanged. A file with no index, a spoiled index or known damage is read as before.
Files of earlier releases are not indexed afterwards, since a busy server replaces them within a day.

## Searching

These are milliseconds for 2 million records, in three alternating runs on one core of a busy machine. The last column is three searches of a whole record of 72 million (`-replies 72000000`).

| Search, for up to 100 replies | Before | After | After, 20 hours |
| --- | --- | --- | --- |
| a caller who never called | 250, 298, 208 | 13, 8, 7 | 287, 319, 290 |
| a text that was never asked | 258, 305, 217 | 10, 7, 7 | 295, 280, 289 |
| refusals of a question that had none | 2,137, 2,440, 1,490 | 10, 7, 6 | 271, 284, 276 |
| a caller who comes every three minutes | 240, 295, 198 | 64, 62, 45 | 515, 507, 420 |
| the newest replies | 2.1, 2.2, 1.4 | 4.9, 3.3, 2.6 | 3.4, 3.7, 3.3 |
| the rankings | 3.5, 4.8, 2.9 | 7.1, 9.1, 3.5 | 182, 156, 198 |
| opening the record at a start | 0.5, 0.5, 0.4 | 2.4, 2.2, 1.3 | 69, 60, 68 |

The rankings were never the problem, since they read only summaries. The last three rows pay for the longer heading. The index takes 14 KB for each file of 4 MiB.

When every fifth query has a text of its own, the index overflows and takes 35 KB:

| Search | Before | After |
| --- | --- | --- |
| a caller who never called | 314, 374, 277 | 35, 40, 30 |
| a text that was never asked | 311, 414, 294 | 375, 435, 331 |
| refusals of a question that had none | 2,192, 3,275, 2,412 | 582, 625, 435 |
| a caller who comes every three minutes | 303, 405, 283 | 59, 51, 61 |

## Writing

I guessed that one more look-up for each record would not show, and wall times seemed to agree, but they varied by a third.
Running the builds at the same time on one core, and comparing their CPU times, showed that it cost a tenth. Four small savings paid for it.
Each row adds one change to the row above, and gives the range of three runs of `BenchmarkStore` against the old code.

| Change | Repeated questions | Every fifth distinct |
| --- | --- | --- |
| the index | +10 to +14% | +7 to +8% |
| columns are made at their full length | +3 to +9% | +5 to +7% |
| a ranking looks a name up once | +3 to +6% | +2 to +5% |
| a block's tally is merged without sorting it | 0 to +2% | 0 to +1% |
| the encoder's buffers are used again | -1 to +1% | -1% |

## How it is checked

`TestIndexedSearchAgreesWithThePlainOne` compares seeded searches with a loop over the records. It has both overflows, text that is not UTF-8, a clock that steps back,
a summary that is made again after a crash, a summary without an index, and an index with a flipped bit. It failed when either overflow was ignored, and when a kind kept only its last block.

## What is left

- Among very many distinct texts, a search by question still reads most blocks, so 3 s cover about four hours, or less if every block has the filter's words. A filter of three-letter pieces for each block might help.
- A search takes 0.6 ms for each file, far above the cost of reading its index. Keeping the indexes in memory should remove most of that, but 0.3 s did not seem worth the memory.
- A block with one match is decoded whole, in about 2 ms, so a search for 10,000 scattered replies can still run out of time.
- All figures are from the page cache. A cold disk was not measured.
