# Returning from a blackout

## The problem

With 100,000 sensors, refusals lasted about 3 s after the power returned to servers on one machine, and 5.7 s on 500 machines. The floor is about 1.6 s: 0.1 to start, 0.9 to listen for another cluster, 0.2 to found one, and 0.4 for the stations' snapshots.

We printed the time and the CPU time at each step of a start, and profiled the steps apart. These are three servers, four field processes and the sender on four busy cores, in ms from the restart.

| step ends | before | now | what it did before |
| --- | --- | --- | --- |
| The log is read | 350 | 210 | It decoded the inventory, and read a spare file of 32 MiB into fresh memory. |
| The listen | 1,200 | 1,060 | Nothing. |
| The founding | 1,420 | 1,120 | The founder decoded the inventory again. |
| The tables | 1,920 | 1,130 | Every server decoded it once more, and then built them. |
| The snapshots | 2,780 | 1,380 | See below. |

Those are single runs. The table under "What each change gains" is the measurement.

**The snapshots were not the cost that they seemed.** They appeared to take 0.5 to 1.2 s of CPU on each server, but decoding, passing on and applying them takes about 0.2. The rest was queries.
Callers keep theirs through an outage, so a thousand or more arrive as soon as one field process has been heard. Each round then read stations that had yet to come, probed, and named its blockers, and the snapshots waited behind that work.

## The changes

1. **The work on the disk's log is kept.** The registry remembers the bytes that it read at the start, and the state that they gave. A founder that replays the very same bytes takes that state, and a snapshot with the same slices takes the decoded ones.
   The tables for those slices, including the partitions that the disk places here, are built during the listen. They hold no evidence, and nothing is shown from the disk's state. An old disk therefore wastes that work and changes nothing else.
2. **The spare file is read in pieces,** and **a link makes room for a snapshot's sensors at once.** It grew each station's table by an eighth at a time, and so copied every sensor nine times.
3. **A new generation holds its rounds while snapshots keep coming.** It already waited for the first field process, for at most a second. The same wait now lasts until every station is heard, or none has been for 100 ms. A server that copies its evidence from a peer does not wait.

## What each change gains

These are the seconds for which refusals lasted after the restart, as the median and the worst. Each run of `day` had three blackouts of 2.4 s. The first and last columns have nine blackouts and the others six, in alternate runs on a quiet machine of 32 cores. The cores are for the servers, the field and the sender together.

| servers, queries a second, cores | e5d2cb5c | 7fc8c97a | with 1 | with 1 and 2 | with all |
| --- | --- | --- | --- | --- | --- |
| 3, 200, 4 | 2.22, 2.55 | 2.29, 2.58 | 1.77, 1.94 | 1.67, 2.29 | **1.63**, 1.78 |
| 3, 200, 4, in four partitions | 2.81, 3.56 | 2.55, 2.87 | 2.18, 2.44 | 2.05, 2.55 | **1.78**, 2.03 |
| 5, 200, 4 | 3.22, 3.81 | 3.21, 3.83 | 2.64, 3.88 | 2.59, 3.29 | **2.18**, 3.41 |
| 3, 3,000, 8 | 2.93, 3.90 | 2.83, 2.91 | 2.53, 2.70 | 2.55, 2.67 | **1.85**, 2.06 |
| 5, 3,000, 12 | 2.84, 3.03 | 2.56, 2.87 | 2.31, 2.46 | 2.36, 2.57 | **1.75**, 1.99 |

The fixes between the first two builds cost nothing that shows. The first change gains 0.3 to 0.6 s, and the third 0.4 to 0.7 s wherever the cores are short or the queries many. The second is within the noise.
Every run was valid but one of 7fc8c97a, with five servers on four cores, whose cause we did not keep. In a third of the runs the machine's cores waited about 1% of the time for their host.

The target was 2.5 s. Five servers on four cores missed it in two blackouts of nine, at 2.51 and 3.41 s. In the latter every station had been heard by 1.6 s, so the rest was the queries' own work, with less than a core for each server.

## Under TLS, robbed, and other starts

These are rougher. Three servers, four field processes and the sender shared four cores of a very busy machine, at 200 queries a second, in two alternate runs of each build. All were valid.
The robbed servers were stopped for 12, 30 and 57% of the time, in stops of 10 to 80 ms. A stopped server leaves its cores to the others here, so that row flatters both builds.

| seconds | e5d2cb5c | now |
| --- | --- | --- |
| Refusals after a restart under TLS, in four blackouts | 4.52 to 5.43 | 2.38 to 3.38 |
| The same while robbed, where the target is 4.5 | 3.40 to 4.60 | 2.34 to 2.57 |
| One server's return, until it answers, six times | 1.22 to 1.52 | 1.11 to 1.33 |
| A first start, until every station is heard, twice | 3.86, 4.06 | 3.64, 3.67 |

TLS and robbed servers have yet to be measured on quiet cores of their own, and at 3,000 queries a second.

## What it costs

- A question whose own stations come first now waits for the others, for at most a second of a new generation. If some stations are away, it waits 100 ms longer than the last that comes.
- A server whose disk has an older inventory finishes the tables for that before it builds the right ones. Only the slices that differ are built again.

## What was not done

- **Building the tables early, and no more,** was the first prototype. It made servers ready sooner, but refusals did not reliably end sooner, since the queries then had longer in which to hold the snapshots up.
- **Counting the reading of the log as listening** would save 0.15 s. But a server sends nothing until it has read its log, so the listen is also the allowance for servers that start at different times. It guards against a second cluster, and stays whole.
- **A quicker decoder** could save at most 0.1 s, now that it runs once.
- **A first start** has no inventory on its disk, so only the last two changes reach it. The leader takes about a second to read the file and log it, after the listen.
