# One pulse for many nodes

On nine servers with five million sensors, a server spent a third of its CPU on ticks, scans, the scheduler and its peers' sockets, and 0.85 cores with nothing to do.
Each of its 17 nodes had its own timer and goroutine. An idle turn takes about 20 µs, which is less than waking a thread for it and writing its two beats.

## What was built

From nine nodes on, one timer starts all the turns, every 3.95 ms (`server/pulse.go`).

- A node has a turn only if it has an input, a query in hand or a beat to send.
- One thread takes the turns one after another. Another is woken for each 400 µs that the last turns took.
- Messages to peers and orders to the field are held until the last turn ends, so each connection gets one write.
- After 2 ms the messages go anyway, and every turn that still waits gets a goroutine. So a slow node holds up no other.
- A node that is behind, or whose turn was long, leaves the pulse and runs by itself as before.

No message changed, so this needs no level. A site with up to seven partitions runs as it did.
An earlier trial began at five nodes, and kept a timer and a goroutine for each. It saved 9%, and made a site with four partitions later.

## What each change gained

The small model is three servers, a field and a sender on four shared cores, with 240,000 sensors in eight partitions and 1,300 queries a second. The machine was busy, so only neighbouring runs can be compared.

| change | before | after |
| --- | --- | --- |
| the pulse: cores of all three servers, in two pairs of runs | 2.71, 2.44 | 1.91, 2.09 |
| the median of 200 ms queries in those runs | 59, 56 ms | 62, 58 ms |
| their late replies, all in the cold start | 11, 5 | 2, 0 |
| the pulse: an idle node, in two pairs of runs | 0.025, 0.040 cores | 0.016, 0.024 |
| three idle chores, on nine servers with 50 partitions: an idle node | 0.016 cores | 0.014 |

Only the last of those four loaded runs was valid. The idle figures include a field that is connected, and so its pings and vouches.

The three chores showed only with nine servers. A silent peer connection was polled 100 times a second, and a server has about a hundred. Each partition worked out the home of every earlier one ten times a second. And a gateway weighed the queue of every process that owed it nothing.

## A million sensors gained nothing

Five servers on 32 cores had a million sensors and 30,000 queries a second for 45 s, and one was killed at 37 s. The builds took turns.

| build | cores of the four survivors | valid | seconds that the cores waited for their host |
| --- | --- | --- | --- |
| d92c87f0 | no result in 130 s, 10.6, 10.9 | no result, yes, yes | 53, 271, 313 |
| a26be9e5 | 9.7, 10.9, 11.2 | no, no, yes | 497, 297, 194 |

No reply was wrong. The first run of a26be9e5 refused 12% of all queries and had 19,150 late replies, and the second had 6 late. The first also lost the most time to its host, but we did not show that to be the cause.
Ten partitions on five servers make seven nodes on each, so **this site has no pulse**. The aim of a third less CPU was missed. A lower `fewNodes` is the next thing to try there.

## From six nodes on

That was tried next, on the same site with seed 9111. A site with up to four partitions still runs as it did.

| | cores of the four survivors | median of 200 ms queries | field cost | valid | seconds that the cores waited |
| --- | --- | --- | --- | --- | --- |
| no pulse | 11.0, 11.8 | 61, 56 ms | 51,600, 51,900 | no, yes | 359, 62 |
| the pulse | 9.0, 9.4 | 72, 63 ms | 53,800, 52,400 | no, yes | 421, 264 |
| the pulse, in a profile-guided build | 9.0 | 62 ms | 52,700 | yes | 103 |

So it saves a fifth of the CPU, and costs about 6 ms and 1% in the field. d92c87f0 takes 11.4 to 11.8 cores in valid runs, so the aim of a third less is still missed.
Its own run in this series lost 436 s, and was overloaded. Writes to peers still take an eighth of a server.

## What the simulation found

Its sites have at most four partitions, so `PulseSeeds` makes any split site use the pulse. Three of the first 150 seeds refused a query on a healed site, with most of its 2 s left.
A partition had taken a sensor to be spent at the round's instant, had proposed a later one, and had probed nothing. Its last report counted no sensor as spent, and the coordinator moved only for those. It now tries a proposed instant before it refuses.
All three had sensors that sample every millisecond, and a clock in doubt by about 13 ms. We did not trace why the sensor stopped counting as spent.

## Wrong guesses

**That a routine vouch should be a row of numbers.** The study hoped for 0.7 cores a server from that. `BenchmarkRoutineFrames` shows that all the coding between servers takes 4.4 µs for a frame, its need and its lease, with both copies. Under half of that is the frame's own bits.
In the model, a row would have saved about 1% of a server. A frame's cost is in applying it three times, which waits for memory, and in the field link's system calls. So no new form was added.

**That beats should omit their unchanged fields.** Once they share a write, reading all of a beat but its runs takes 1.5% of a loaded server. Beats may be lost, so omitting would need state for each connection.

**That prefetching would speed up the policy's routine scan.** It takes 3.6% of a loaded server, and took no less with a prefetch 16 sensors ahead.

**That 4 ms was a harmless period.** The kernel samples profiles at its own tick, which is also 4 ms, and one profile showed no turn at all. Hence 3.95 ms.

## What is left

One run of c823dac5 had five million sensors on nine servers, at 30,000 queries a second. It answered 99.6% of its last 50 s, but was not valid. The median of its 200 ms sums was 92 ms, against 114 ms before.
Two of its servers took 3.4 cores each, which is no less than the 3.1 of the earlier profile. That server was refusing many queries, so the two are not alike, and the run does not show what the pulse saves there. One of the two spent its time so:

| work | cores |
| --- | --- |
| the planner | 0.9 |
| field links: sockets, TLS and coding | 0.48 |
| peers: sockets, TLS and coding | 0.46 |
| applying frames | 0.38 |
| HTTP | 0.17 |
| the scheduler | 0.16 |

Busy nodes, which run outside the pulse, took under a fifth of the time of all turns. So no hot partition limited that server, and partitions are still not split by load.
Garbage was 157 MB a second, where the aim was 100. The largest part is decoded frames, at 20 MB. Looking up stations by name takes 2.5% of the CPU, and dating samples 1.8%.

A pulse still writes to each peer up to three times, since the site's beats, the partitions' beats and the rounds each have a connection. Joining them should save about half of those packets, but replies would then queue behind a burst of frames. That was not tried.
Field processes do not wait to join their partitions' frames. At five million sensors a link carries about 150 frames a second, so halving its packets would add about 10 ms to each vouch.
