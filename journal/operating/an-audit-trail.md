# An audit trail

**Problem.** An operator relabelled three transformers, and their alarm cleared. One server logged the operation and the token, without sensors or values. Wrong and revoked tokens left no line at all.

## Where it is kept

These were weighed by reasoning.

| option | what it costs |
| --- | --- |
| A file on each server, like the record of replies | A crash parts the change from its entry. A server that catches up by snapshot never sees the entries, so they would need a protocol of their own. |
| Each server works the entry out as it applies the change | Every server compares a million rows, and two releases could disagree. |
| **The leader puts it in the change's log entry, and the trail is replicated state** | It is in memory and in every snapshot, so it needs limits. |

The leader compares the states before and after, in the one function that every change passes. No operation describes itself, so none can forget to. A test fails when the state gains a field that is not compared.

## Changes of the servers

These are Raft's own entries, and never reach the registry. The easy way is to log an entry just after. That is a planted bug, and the simulation shows a confirmed removal with no entry.
So the entry rides in the change itself, as a protobuf field that Raft does not know. Appending it to the member list's JSON would make the last release panic on such a disk.

Reading the founding showed a second gap. A founder passes over its own removal if that is at the end of its log, but it replayed the entry. `TestNoteIsAppliedExactlyIfItsChangeIsMade` fails without the fix.

## Size

A snapshot is taken after every 32 changes, and copies the trail. So small entries are packed into compressed pages of 64 KiB, and large ones into compressed columns. Adding one copies only the open page and the list of pages.

Ids compress far better than whole rows. So an entry keeps its first MiB of values, and after that only sensors and columns. Edited cells come first, and new rows last, since the inventory shows those.

When large entries overflow, dropping the oldest would let an operator bury an edit under a few large ones. So the caller who holds most loses its own. Refusing changes instead would let anyone block a revocation.

The times are from a machine with over 150 busy threads on 32 cores, so they are high and noisy, and show only that no edit became much slower. The sizes are exact. Each time is the mean of three, from `BenchmarkAudit`.

| at the leader | 100,000 sensors: without, with | its entry | 1,000,000: without, with | its entry |
| --- | --- | --- | --- | --- |
| the first inventory | 0.97 s, 1.35 s | 797 kB, all values | 8.6 s, 8.2 s | 2.1 MB, not all values |
| a label of every sensor | 1.15 s, 1.07 s | 97 kB | 8.9 s, 10.5 s | 865 kB |
| a label of one, after those | 179 ms, 147 ms | 80 bytes | 336 ms, 271 ms | 80 bytes |
| finding one sensor in all of them | 32 ms | | 206 ms | |

100,000 entries of one change take 34 bytes each, and adding another takes 16 µs. On three real servers with 100,000 sensors, `inventory set` took 282 to 316 ms before they were restored there, and 222 to 338 ms after.
`audit --sensor` then took 0.4 s, `--since 24h` 0.16 s, and all of it as JSON 3.5 s.

## Queries

A query's path gained one test of an error for nil. But we first relied on the pacing of long responses, which counts bytes written, and a search for one sensor reads everything and writes almost nothing.
It now waits its turn after each page. Four loops of such searches over a million sensors took 0.27 of a core. The machine was too busy to measure lateness.

## Smaller decisions

- **A page's cursor is an entry's id.** A count would be used again after a rollback or a rebuild, and a follower would skip entries in silence. Ids also let a restore join two trails.
- **`--audit-days` goes into the log.** Otherwise one server that was started without it would cut a year's trail to 90 days when it came to lead. The cut goes by the middle clock, as a token's term does.
- **A backup names its level.** Otherwise a rebuilt site would start at level 1, with nowhere to put the trail.
- **Denials go to the log, and not to the trail.** Anyone who can reach the port could otherwise write to every disk, and hold up changes.

## What was not solved

A revocation is believed even from a log that never committed it. If its leader is lost at that moment, the token's entry is by `--credentials`, and not by the administrator, who was told that the outcome is unknown.

`TestEveryConfirmedChangeHasExactlyOneEntry` passed 2,000 seeds, and found nothing that reading had not. It catches four planted bugs within its usual 12.
