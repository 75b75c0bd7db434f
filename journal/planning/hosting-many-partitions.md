# Hosting many partitions

## The problem

A million sensors overloaded the one goroutine that each server had for them, while most of its cores stood idle. The plan was to split the stations into partitions,
and run today's node for each on three servers. Only the plan's economics had been measured. Its protocol was argued, and building it showed six places where it was wrong or silent.
[Rounds across partitions](rounds-across-partitions.md) covers the queries. This entry covers all else. Unless a number is given, the options were weighed by reasoning.

## 1. The field's links

The plan gave a field process one `station.Host` for each partition, with three links of its own.

| option | for | against |
| --- | --- | --- |
| Links for each partition | A stalled node holds up only its own sockets. | The process must learn which address is which server, although an address may be a balancer's. A moved station must be handed between two hosts, with its driver and its stored readings. |
| **One link to each server, shared** | Sockets, credentials, witnesses, drivers and flags stay as they are. All the new logic is free of I/O, so the simulation runs it. | A stalled node must lose its messages, or it would block the others. A process must list every server. |

Sharing a link costs bytes. The simulated field is the worst case, since each of its processes has stations in every partition.
These are replays of `day` with 10,000 sensors on five servers, from 30 s to 50 s:

| encoding | partitions | field bytes a second | field cost |
| --- | --- | --- | --- |
| | 1 | 12,758 | 839 |
| A message names its partition when that changes. | 8 | 20,892 | 832 |
| **A link numbers its partitions, and remembers each one's last header.** | 8 | 13,633 | 832 |

We had thought that the first form would cost a byte or two. But each change of partition also repeated the generation, the process's key and its machine.

The sockets did not quite stay as they were. Two rules there, which the simulation does not run, still took a link for one partition's.
A ping was held back while another was under way, so a process met its partitions one search at a time. Beside two dead servers that took 10 to over 14 s, and now takes 0.8 s.
And a link counted as unused after any partition's spare ping, so a new witness of the registry could reach its process late.

A route that has no stations sends no idle pings. Otherwise every process would have paid for one to partition 0 every 3 s, for ever.

## 2. Placement is not part of the directory

The plan kept each partition's servers beside each station's partition, in the inventory. But a replica needs to know the list with which its generation began, and which starts of those servers were its founders.
And a move may take its second step only when the replicas say that the first has settled. None of that belongs in a version of the inventory, or in a backup.

So the placement is one small value in the log. The leader's host proposes the whole of the next one, which counts only if it follows the present one. Replicas send the leader *wishes*, which name the state that they are about, and so can be lost or repeated.

A server that loses a partition and later gets it back has forgotten everything, although it never restarted. Its identity in that partition therefore rises with each seat as well as with each start.

A partition's home is a pure function of the voters and their centres. A greedy rule would move fewer replicas when a server is added. We chose the function, since every server can then tell whose turn it is, and a move costs the field nothing.

## 3. Renewing one partition

"A partition renews alone" needed two rules that the plan lacked.

- **Who may ask.** The site asks for a renewal after 2 s without a majority. That is harmless, because only the registry's leader is heeded, and it has one. A partition's replica may be the only one that is cut off,
  and would wipe a healthy partition every 2 s. It now asks only while a majority of the partition answers it, and has done so for 0.3 s without being live.
- **Which number.** Incarnations are generations shifted by 17 bits, and no bit is spare. So a partition's generation is an epoch of the registry too, above that of every other partition.
  The leader resigns to get one. That costs an election, on which no query waits.

Renewing the whole site in such a case would have needed neither. But two restarts among nine servers would then cost a cold start of every sensor.

We also thought of placing a lost partition on other servers at once. That is unsafe without a fence, since the old replicas may be alive and still be asked. It is left to the operator, who removes the dead servers.

## 4. A moved station's incarnation

The plan had a moved station keep its incarnation as a floor. That fails if it restarts during the move: its new partition has never heard of it, and may have a lower generation.
Its reports then rank below its earlier ones, and no value of its could end a logged reading outside the limits.

A station's roster already counted the changes of its sensors, and now counts its moves. Its first incarnation is that of the highest generation of any partition, plus its roster. Each half of that rule has a planted bug.

## 5. Breaches

The plan said that the site's replica "carries" them. Each partition still has to agree on the ledger for its own barrier, so both do, in order: a partition may announce only a revision that is stable at the site.
Otherwise it could show a reading, lose its majority, and leave coordinators to give limits that exclude it.

A server with the only current disk may hold no replica of the sensor whose breach the others have lost. So the site's node gives those back to the log by itself.

We missed a third case, and it lost data. A store that gives up a sensor may still owe the log its breach. We had reasoned that the station would tell of it again,
but a reading from the last release's file has no station to do so. Disks that were upgraded and split in one start lost such a reading in 4 of 21 tries. Any node now goes on proposing what it owes of the sensors that leave it.

The leader kept room for two amendments. When sixteen partitions each saw a reading outside the limits in the same sample, they pushed each other out, and 150 ms later the maximum was still unbounded. It now keeps 64.

## 6. A lone server's clock

If each partition asked its own field processes for the time, the cost would grow with the partitions. Worse, one whose only process shares the server's machine would have no witness, although another partition has.
So the site's node overhears the time in every message, and alone asks for it. The others take its findings as a `clock.Testimony`.

## Readiness

A restarted server called itself ready once the site's node had joined, which has nothing to copy. An operator would then restart the next server while the partitions were still copying, and lose them.
We found that by reading, and not by the search, whose faults do not wait for readiness.

## What the searches found

About 8,000 partitioned seeds of the random trials ran while the code changed, of which 3,100 edited every column and 2,000 stopped clocks at any event. So did 2,000 of the breach search and 200 of the search over generations.
Once a wide refusal named all its blockers, none broke a promise. Five failed the final exam, in which a healed site must answer. Three of those were exact queries that found no instant between samples, as described at the end.

- **A station left behind.** A second copy of a process took an idle station, and died. The station then moved. Its first process was busy with other stations, so it never pinged, and no partition missed the station enough to tell it.
  A partition now also counts a process's stations aloud when the last process of one that has left is silent.
- **No call after a kill.** A process that had been told "not here" did not introduce itself when that server later made the node, so the server could not call it. A replay of `failover` with eight partitions had 8 refusals after the kill, and now has none.
- **Two servers that never met.** A partition's founder died just as a third server was seated. The newcomer knew only the founder's list, and the second server had yet to list the newcomer.
  Neither sent the other a beat, so neither could ask for a renewal. A partition's replicas now beat to every seat.

## Copying with several parts on their way

A restarted server asked for 4,096 sensors at a time, and each part waited for a round trip and a barrier. Larger parts would hold both nodes up for longer.
Now a request asks for twice as many parts as the last, up to 16, and the source sends one in each tick. If a part takes over 200 ms, the next request is for one again, so thin links behave as before.

| 30 parts over a round trip of 30 ms, in virtual time | before | after |
| --- | --- | --- |
| none lost | 1.95 s | 0.38 s |
| one lost | 2.19 s | 0.80 s |

A lost part now wastes the rest of its request's parts.

## One write to each peer in each tick: not kept

The plan was to gather all partitions' beats to a peer into one write. We tried it by having the sender sleep after each flush of that stream, which is one line.
Three real servers held eight partitions of 10,000 sensors in all, at 600 queries a second. They shared four cores of a busy machine, and all five runs were valid.

| sleep | cores of one server | p50, ms | p99, ms |
| --- | --- | --- | --- |
| **none** | 0.43, 0.55 | 51.8, 53.5 | 98.4, 101.4 |
| 1 ms | 0.54 | 54.9 | 106.7 |
| 2 ms | 0.54, 0.40 | 57.5, 55.7 | 106.9, 102.9 |

The noise in CPU is larger than any gain. In one profile of each, reading and writing between servers took 0.13 cores without the sleep, and 0.08 with 2 ms.
So it saves about a twentieth of a core, and adds 2 to 6 ms to every reply. The sender already joins whatever is queued, so writes combine by themselves once it is busy.

## Pacing first probes across partitions: not built

Each partition paces its own probes, 30 µs apart, so a server with eight may be sent eight times as many. We expected that to be why a cold start could refuse everything for half a minute.
We tried other gaps on the first 12 s of `day`, with 100,000 sensors in eight partitions and 1,500 queries a second. Three servers, the field and the sender shared four cores.

| the simulated field's priority | gap between probes | refusals of 18,000, in each run |
| --- | --- | --- |
| lowered | 30 µs | 18,000, 21, 18,000, 17,945, 18,000, 18,000 |
| lowered | 90 or 120 µs | 18,000, 17,948 |
| lowered | 240 µs | 56, 17,826, 17,998, 17,971 |
| as the servers' | 30 µs | 7,577, 392 |
| as the servers' | 240 µs | 3,432, 318 |

The guess was wrong. Servers that are refusing take every core, so a field with a lower priority got 0.14 to 0.18 of one, and never delivered the evidence that would have ended the refusals.
A slower pace may help a little once the field can run, but two runs each cannot show that. Most of these runs had late replies, and so were not valid.

## What a split site does less well

- A station that moves loses its promises and its evidence. The first split moves every station, so it costs one cold start, and queries that are under way then are refused. The plan's paced split is not built.
- A server that holds no replica in its own centre makes a round's instant less certain. With 10 ms between centres it was 25 to 35 ms wide, against 10 ms at a local replica.
  Where samples are 70 and 100 ms apart, no instant may then be clear of every boundary, and an exact query is refused. Seed 100000001507 failed its final exam in that way on 6 of 30 draws of its delays, and on none when unsplit.
  Seed 100000003163 failed on 12 of 12, on 7 when unsplit, and on none with its centres side by side. So distance alone can do it, and partitions make it worse. The exam still demands those answers, and so a deep search meets this about once in 2,000 seeds.
- If a silent sensor moves to another partition, its 5 s until it is called unreachable begin again. It stands at its limits all the while.
- One edit may both move a sensor to another partition and narrow its limits past its last reading. The new partition learns of that reading only from the sensor.
- Every partition announces every revision of the ledger, so a storm of breaches crosses the servers' links once for each partition.
