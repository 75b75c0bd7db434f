# Ten million rows on every server

## The problem

Partitions divide the evidence, but every server still holds the whole inventory. At ten million sensors that was 2.9 GB of rows, full of pointers, and 460 MB for each encoded copy around the log.
Such a file could not be applied at all, since an inventory was capped at a million rows, and a file at 200 MiB.

Figures are from four cores of a busy machine, where times vary by half between runs. Unless it says otherwise, each is a single run of
`go test ./internal/server/admin -run '^$' -bench LargeSite -benchtime 1x`, which has a registry with no disk, peers or nodes. Add `-sensors 10000000` for the larger size.

## The limits on files

Every backup must be small enough to restore. The old limits made sure of that by assuming six bytes of JSON for each byte of text, which leaves room for only 256 MiB of it. Ten million short rows have about 450 MB.
A larger limit for backups would have needed larger messages between servers. Instead, each change now works out an upper bound from its actual cells, and is refused if that is too large.

## Each change by itself

A million sensors, in eight partitions:

| after | live bytes a sensor, with a snapshot | stored bytes | import, s | a leader's first edit, s | later edits, s | snapshot, s | decoding it, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [slices](a-site-in-slices.md) alone | 339 | 45 | 7.9 | 0.84 | 0.29 | 0.45 | 1.00 |
| columns | 140 | 45 | 4.4 | 0.60 | 0.25 | 0.42 | 0.53 |
| slices compressed, and kept so | 137 | 4.8 | 5.3 | 0.20 | 0.17 | 0.12 | 0.37 |

**Columns.** A row was a struct of 160 bytes, with a string of its own and an entry in a map. Now its numbers take 48 bytes, its id lies in one long string, and a table of hashes finds it.
That is 95 bytes in all, with nothing for the garbage collector to follow. Codes in place of the six numbers would save about 24 more, at the price of a second cache miss for each. That was not built.

The lab still wants a plain list of rows, and gets a copy. One simulation wrote to that list, which used to change the inventory itself, and it failed when the servers no longer saw the change.

**Compression.** The last row should have saved 40 live bytes, and saved 3. A shared zstd decoder keeps its last result alive, for each of its workers. With a decoder for each call, a sensor takes 105 bytes.

A slice's digest and bound are now stored with it. Otherwise a new leader's first edit read every slice, which took 4.6 s at ten million. Working them out after each election
would have hidden that too, but it would spend the time just when a server has been lost.

**Questions after an edit.** Every waiting question is resolved again, and its rows are compared with the old ones. `BenchmarkResolveAfterAnEdit` does so for 20 questions about a million sensors:

| after | ms |
| --- | --- |
| columns | 1,775 |
| comparing no rows of a slice that is shared | 242 |
| comparing each other row once, and not once for each question | 79 to 113, in three runs |
| keeping a shared slice's selections | 39 to 54, in three runs |

The last change seemed to gain nothing when it was tried before the third, which hid it. A kept selection cannot be found by its selector alone. A name in a pattern stands for a stored spelling,
and an edit of another slice can change which. So the key includes the spellings, and a test fails without them.

**Backups** held their rows twice. They are now made once for the checksum, which comes first in the file, and again as they are sent. That takes about half as much CPU again, and no memory to speak of.

## The result

| ten million sensors, one registry | slices alone | now |
| --- | --- | --- |
| import | 79 s, held to 12 GiB | 48 s, with a peak of 6.1 GiB |
| live memory | 3.4 GB | 1.05 GB |
| snapshot | 463 MB, in 2.6 s | 47 MB, in 0.2 s |
| decoding it | 8.0 s | 3.6 s |
| a leader's first edit; a later one | 4.6 s; 0.39 s | 0.15 s; 0.26 s |

Three real servers shared the four cores, with a million sensors and no field or queries. The two builds ran in turn, three times:

| | 2807d74 | eight partitions |
| --- | --- | --- |
| patch of one limit, until every server has it in force | 4.5 to 9.7 s | 0.26 to 0.43 s |
| patch of one label | 0.8 to 1.4 s | 0.10 to 0.17 s |
| moving a sensor to a distant station | 5.4 to 6.5 s | 0.69 to 0.86 s |
| a killed server is ready again | 3.0 to 4.7 s | 2.2 to 4.0 s |
| first import | 6.6 to 17.6 s | 7.6 to 10.8 s |
| the log's file | 60 MiB | 8 MiB |

With no field, a restarted server has no evidence to copy, so those restarts show only the inventory's share. A million sensors in one partition still take 3.3 to 5.1 s for an edit of a limit.
One real server with four million took 36 s to import them, 0.3 to 0.6 s for a limit, 1.6 s for a move, and 10 and 19 s to start. Ten million were not run on real servers here, for want of memory.

## What was not built

- **Sending only the slices that a server lacks.** The plan was to name slices by digest, since every restart would fetch 500 MB. It now fetches 47 MB, which is 0.4 s at a gigabit.
  That did not justify a second store beside the log. A running server does skip decoding the slices that it holds.
- **Reading a file by slice.** The leader still holds the whole file, and builds one inventory from it on one core, before it cuts that up. This is 28 of the import's 48 s. The same goes for a restore.
- **Decoding once at a start.** A server decodes its own disk to recall breaches, and then the snapshot that it joins with.
- **Pacing a split.** All the stations of a split move in one version, so they all send their snapshots at once.
