# Shortening the loss of a leader

Runs are `bracket bench` on `day`, seed 1, at 3,000 queries/s, with three servers and the field on 10 cores of a shared machine.
Cells are the longest run of refusals in ms.

A paused leader cost 340 ms. Queries sent up to 100 ms before the pause were still in its hands, the first new answer came after
247 ms, and refusals went on for queries sent until about then. Noticing and electing take 150 ms, which I left alone, since
stalls of 100 ms do occur. The rest was the new leader's start.

| change | killed | paused or cut off |
| --- | --- | --- |
| before | 210 | 340 |
| snapshots leave one message at a time, each with a fresh clock reading | 215, 134; 175, 140 | 281, 261, 231; 291, 285, 283 |
| a snapshot fills 1 s of a sensor's memory, not 8; two threads a process from here on | 145, 113; 189, 79 | 202, 177, 308; 270, 200, 186 |
| no round opens while snapshots are arriving (`821b562`) | 159, 79; 159, 118 | 186, 187, 207; 156, 183, 180 |

The last two ran alternately. Second tries with shortened deadlines also doubled the station cost of these runs. Ignoring
deadlines for a leader's first 300 ms cured that, and was removed once the clients kept theirs.

## Thousands of field processes

Two programs on 4 cores played 4,000 or 10,000 field processes, each with its own TLS links. Servers had two threads, and the leader was killed.
Each row is one run.

| processes | build | a follower, MB | elections | refusals |
| --- | --- | --- | --- | --- |
| 4,000 | before | 496, 545 | 1 | 648 |
| 4,000 | a few shared writers (`2604494`) | 391, 426 | 1 | 320 |
| 4,000 | `9572dde`, four threads | 385, 394 | 1 | 289 |
| 10,000 | before | 965, 970 | 2 | 5,097 |
| 10,000 | shared writers | 704, 715 | 5 | 12,200 |
| 10,000 | and peers' links polled on a timer (`d3c135c`) | 699, 704 | 1 | about 7,000 |

I expected fewer runnable goroutines to protect the heartbeats, and it made things worse. A Go process whose threads are all busy looks
at its sockets once in 10 ms, and takes 128. The followers' replies waited behind 10,000 snapshots, so each new leader resigned.

With 10,000 processes refusals still last 3 s. The first round trips take 100 to 500 ms, and that doubt about each clock stays until
the station has spoken twice more. Leaving out the wait for the server's socket lowered the median from 197 to 115 ms, and did not
shorten the 3 s. The test's own field may have been short of cores.

Idle seeks were 900 a second of a field cost of 21,000. I left them, because they bound how long a quiet process can be lost.

## A field that is parted from its leader

A process asks its own server after 160 ms without an acknowledgement, and all the others 80 ms later. Queries of 200 ms are refused
for about 300 ms, which is enough to fail their class. Much shorter times would fire at every stall of the leader, and move the whole
field to relays when it is busiest. That was [tried later](../field/thousands-of-field-links.md#a-field-that-is-parted-from-its-leader).
