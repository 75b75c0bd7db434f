# Links that can grow

**Problem.** Both links demanded equal versions, no MessagePack tuple could gain a field, and the field link's bits had no room for one. So every upgrade stopped
every server and field process together. A utility with thousands of field machines cannot do that.

## Between servers

| option | outcome |
| --- | --- |
| Maps with field names | Not built. Every position, probe and copied sensor would carry its names. |
| Protocol buffers | Not built. Each message would need a second set of types, and a copy between them. |
| Tuples of any length (`msgp:vartuple`) | **Kept.** The bytes are the same, so stored breaches and witnesses did not change. |

Their weakness is that a field put in the middle is misread in silence. So each message has recorded bytes, with the value of each field beside them.

## The field link

| option | outcome |
| --- | --- |
| Agree on a version, and branch on it in each layout | Not built. Servers pass frames on in this form, and encode a run once for all peers. Every new field would also need a version. |
| A length before each frame and order | Not built. A vouch and its acknowledgement take under three bytes together, and this would add two. |
| One more flag, after which come numbered additions with lengths | **Kept.** Flags are a gamma code, so a last one that is clear takes no bits. |

An addition that is present costs about six bytes more than its content. One that every frame needs should move into the layout under a new level.
An addition cannot use the connection's memory, since a reader that skipped it would then remember something else than the writer.

## What it costs

`bracket replay` of `day` at scale 0.1 prints the same report as before, bytes included. The preamble is 7 bytes longer, and a witness and each message between servers 1.
Times are for writing and reading, in microseconds: the best and the median of 30 alternating runs. The machine was busy, and the worst took about twice the best.

| | before | after |
| --- | --- | --- |
| 1,500 field messages (`BenchmarkRecordedConnection`) | 6,109; 8,671 | 6,097; 7,997 |
| a beat with 4 frames and 88 requests | 15.9; 21.9 | 16.1; 23.5 |
| a copy of 1,000 sensors | 454; 565 | 484; 586 |

## A relay drops what it does not know

We first meant an older server to keep unknown bytes, and pass them on. But a relay moves an entry's times to its own clock, so a new time that it passed on untouched would be
false. And a copy is made from the store, which cannot hold what it does not understand. So keeping them would promise nothing. With dropping, a message that crossed
an older server looks like one that began there, which a later release must handle anyway.

## What would have broken although the encodings could grow

We found the first six by reading everything that two servers compare or send. The last took a real upgrade.

| what | at the first upgrade | now |
| --- | --- | --- |
| A station's digest hashed the encoding of its `Spec`s. | One new field gives every station two digests, so each release rejects the other's snapshots. | It hashes named fields, and a test pins it. |
| A standing question's digest hashed Go's printing of it. | Servers do not recognize each other's results. | It hashes JSON without the unused fields. |
| Any envelope with no call or outcome was an inquiry. | A new kind is answered with "lost", which cancels the call. | An inquiry says that it is one. |
| Only the server that took a change checked its parameters. | An older leader ignores a new `dry_run`, and makes the change. | The leader checks. |
| An unknown stream was refused. | The later server dials every 20 ms, and counts each as a failure of that address. | Its messages are read and dropped. |
| Revocations and disk faults were bare text. | They cannot gain anything. | They are structs. |
| Our first reader asked its own empty message whether it had additions. | A later server closes older processes' links as malformed. | It goes by the message's head. |

The unit test had missed the last, since its additions were all absent from an empty message. The stand-in always sends its own.

## Levels

We thought of a range of versions for each link, and a level besides. One range for both is enough, since a release brings both links. The old version byte stays,
so that earlier releases are still refused by name.

The check before a raise can race with a program that starts meanwhile, so nothing rests on it: the links and the log each refuse a program that lacks the level.
We expected an older server on a raised disk to stop at that entry. It never gets so far, since it applies nothing until it has joined, and its peers turn it away first.
A backup does not hold the level, so a site that is restored on empty folders begins at its release's lowest.

## The upgrade under load

`audit/upgrade.sh` runs three servers and four field processes over TLS, with 10,000 sensors and 300 queries/s. It upgrades to the stand-in, goes back, upgrades again and raises the level.
The inventory changes twice after each server, and after each pass over the field. The stand-in has 16 new fields and messages, and its logs show that each was read.

| run | replies | outcome |
| --- | --- | --- |
| `day`, before the last fix above, up and back only | 72,243 | Not valid: 3,018 bad refusals, and one late. None was wrong. |
| `day`, restarting one release, beside a second site and a compiler on the same four cores | 71,408 | Not valid: 809 bad refusals, and 43 late. None was wrong. It was meant as a control, and shows only the overload. |
| that second site | | Not judged: the script waited for the older server to stop. |
| `day`, seed 2 | 84,089 | **Valid**, with 19 bad refusals. |
| `utility` | 81,098 | **Valid**, with no bad refusal. |

In the two valid runs, all but one of the 668 refusals came within a second of a field process's restart.

## Not built

- The seeded simulation does not mix releases, or raise a level.
- Nothing needs level 2 yet, so a connected field process is not told of a raise. The release that needs that can add it to `Down`.
- The stand-in's field processes are simulated ones. Real stations use the same link, but were not upgraded in these runs.
