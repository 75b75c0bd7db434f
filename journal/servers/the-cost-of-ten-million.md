# The cost of ten million sensors

The aim was 2.5 cores and 5 GB live on each of nine servers, at 30,000 queries a second. **The memory fits, and the CPU does not.**
One real server of 2af22ec5 took 3.3 cores, with 4.9 GB live, in seconds 18 to 28 of a run. The import took 85 s there, and 52 s on a lone server here.

| work on that server | share of its CPU |
| --- | --- |
| applying frames | 17% |
| field links: sockets, TLS and coding | 16% |
| peers: the same | 17% |
| the planner | about 15% |
| HTTP | 5% |
| the scheduler | 5% |

No function outside the kernel takes 3%. Nearly all the larger ones wait for memory, so there was no one thing to mend.

## A returning server

It asked for all its partitions at once, and each took the first live peer as its source. Each copy is paced by itself, so that source's load doubled.
Now two partitions copy at a time, in order. One that has brought nothing for a second lets the next begin.

Three servers had two cores each, a million sensors in ten partitions and 3,000 queries a second. There was one run of each.

| | all at once | two at a time |
| --- | --- | --- |
| the source's busiest half second of copying, where it usually took 0.8 to 0.9 cores | 1.7 cores | 1.2 |
| refusals in the five seconds from the restart | 47 | 2 |
| ready after | 3.6 s | 5.6 s |

The price is a longer time on two copies.

## Small changes

The stand-in is three servers on five cores, with a million sensors, 50 field processes, TLS and 3,000 queries a second.
The machine was shared, and one build's CPU varied from 2.6 to 4.0 cores. So each change has only the share of a profile that its code took, from single runs.

| change | before | after |
| --- | --- | --- |
| Remember which stations a link may speak for, and skip an empty list of revocations. | 2.2% | 0.9% |
| Fetch every row that a vouch writes, and not only the last. | 1.3%, and 2.6% on the real server | 0.6% |
| Fetch the sample groups of the next needs. | 1.2%, and 2.0% there | 0.8% |
| Look for trouble at a sound station every 2.5 s, and not ten times a second. Pass over no sample group while none can lapse. | 0.9%; a fifth of an idle server | 0.2% |
| Keep a link's log of frames by pointer, reuse short codecs, and copy no frames in the gateway. | not measured alone | |
| Make room for anchors only when one is needed. | 38 bytes a sensor | none here |

A link's codec also searched all its partitions for each message, copying each, even when it was reading. That was found by reading, since it grows with the partitions and the stand-in has ten.

Together, in three pairs of runs, the servers took 1.54, 1.56 and 1.64 times the field's CPU, where they had taken 1.61, 1.60 and 1.67. The field shares the codec, so that understates the gain a little.
In the last pair, garbage fell from 91 to 78 MB a second for each server. A frame with its copies takes 32 to 45 µs there, as the machine is quiet or busy, without the scheduler.

## What gained nothing

- **A profile-guided build** replayed 0.5% faster, and took 19 s longer to make.
- **Gathering the rounds' messages for 2 ms, and not one,** changed nothing at 6,000 queries a second on five servers. The runs at 30,000 lost over half of their time to their host, so it was left out.

## What was not built

- **Joining a field process's partitions into fewer packets.** The lab deals stations so that every process speaks to every partition. A real process has neighbouring stations, and so speaks to few.
- **One connection for the site's beats and the partitions'.** By a profile of nine servers, that would save about 0.04 cores on each.
- **Reading the file on several cores.** That is 30 of the import's 52 s, and what a row means can depend on the rows before it.

## A wrong measure

Two profiles of allocations, 20 s apart, seemed to show the garbage halved. A profile is as of the last collection, so the difference is a whole number of cycles. `go_memstats_alloc_bytes_total` is exact.
