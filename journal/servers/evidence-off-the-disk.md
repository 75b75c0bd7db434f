# Evidence stays off the disk

## The problem

An acknowledged interval must outlive any crash. The first version met that in the usual way: every field frame went
through the Raft log before it was used or acknowledged. But the readings have a second home. A station holds the latest
promise of each of its sensors, and can hand all of them to a new leader in one snapshot. A new leader starts at physical
limits and learns only from stations, so it can never answer from an older interval than one that was acknowledged.

## The two versions

| | commit | frames |
| --- | --- | --- |
| logged | `b6f4e94`, tagged `first-whole-version` | applied and acknowledged once a majority has them on disk |
| unlogged | `e50bd63` | applied and acknowledged on arrival |

The logged version was not the best that logging allows. Its followers only stored the frames, and a new leader still
took a snapshot from every station. So this measures what the log costs, not what warm followers could save.

## Measurements

`bracket bench --policy adaptive`, 100,000 sensors, 3,000 queries/s, three servers with the field and the sender on one
virtual machine of 8 AMD EPYC cores. The versions ran alternately, three times each. Cells give the range.

| | logged | unlogged |
| --- | --- | --- |
| day, 50 s: p50 and p99 | 50-51, 107-109 ms | 48, 103-105 ms |
| leader, cores | 1.40-1.56 | 1.19-1.45 |
| follower, cores | 0.73-0.80 | 0.51-0.62 |
| leader and follower memory | 282-296, 177-195 MB | 205, 97-111 MB |
| the same, disk capped at 1,000 operations/s: p50 and p99 | 98-100, 174-178 ms | 48, 104-105 ms |
| answered | 98.7-98.9%, never valid | 99.99% or more, always valid |
| failover, 120 s: refusals when the leader is killed | 144, 191, 484 | 184, 238, 344 |
| paused | 283, 390, 466 | 381, 556, 450 |
| isolated | 324, 580, 833 | 225, 626, 432 |
| field cost in the 10 s after the kill (about 100,000 without one) | 392,000, 425,000, 419,000 | 116,000, 120,000, 379,000 |

No reply was wrong in any run. No failover run was valid, because 11 to 196 replies were late.

## The choice

Unlogged. It is as safe, needs less CPU and memory, and does not notice a slow disk. Refusals at failover are the same
within the noise, as they must be when both resync from stations.

The last row looks like a gain, and is not one. In four of the six runs a client's second try, sent with what little was
left of its deadline, told the stations for 30 s to vouch without waiting for slower sensors, which quadrupled the
vouches. A short deadline now counts for long only once it has recurred.

## What a loss with no refusals would take

Neither version gets through the loss of the leader without refusals. A query with 200 ms that has already spent 100
waiting for a vouch cannot start again elsewhere, and silence takes 130 ms to notice. It would take a second server that
hears the same frames and works on the same queries, and an election in well under 50 ms. Stations would then send every
frame twice, or the leader would relay them, and only the standby's probes could be spared.
