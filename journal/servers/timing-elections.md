# Timing elections

**Problem.** A lost leader may cost at most 500 ms of refusals, and the new one needs most of that to hear from the field. Raft's
own timeout is drawn between one and two periods from a source that cannot be seeded.

**Choice.** Followers' Raft clocks are never ticked. The member tells Raft to forget a silent leader after 130 ms, and campaigns
in a fixed turn. A closed connection skips the wait.

**Wrong guesses.**

- I left the leader's check of its quorum to Raft. With a leader that could send but not hear, one simulated run still had no
  successor after 310 ms, because the check runs once a period and the followers saw nothing wrong. The leader now times its own
  quorum, resigns and says so. The worst of 100 runs became 158 ms.
- I thought that cutting a 60 MB proposal into 256 KiB entries, and applying it on another goroutine, would keep the heartbeats
  steady. The worst confirmation still took 259 ms. The suspect was a garbage collection waiting for one long copy, which cannot be
  interrupted. With the copies cut up too, the worst was 60 ms and 23 ms in two runs, on a busy machine. I did not trace it to be sure.

## Following the network

**Problem.** On [840 machines](../checking/real-machines.md#the-run-on-840-machines) a leader's links stalled for up to 1.6 s, and the fixed
timeout gave 378 elections in 150 s. A longer fixed one would miss the 500 ms on every other network.

| option | verdict |
| --- | --- |
| Back off after each election | Rejected on paper. Leaders that really fail a few seconds apart would each be noticed later. |
| Learn from gaps between heartbeats that ended | Rejected on paper. A paused leader that wakes ends a gap too. |
| Time pings to a majority, on a clock that stops with the process | Chosen. A pause or a lost message gives no slow trip. |

At first (`6575746`) the timeout followed the worst single trip of a spell, times a margin. These are simulated minutes on 3 and 5 servers, 100 seeds each,
in which whoever leads is held up for 0.2 to 2 s, with lulls of up to 2 s. The fixed timeout had 65 elections on the first seed.

| margin | median elections | most | seeds with an election after 20 s |
| --- | --- | --- | --- |
| 2 | 3 | 5 | 3 |
| 3, chosen | 3 | 4 | 0 |
| 4 | 3 | 4 | 0 |

Five real servers ran for 30 s behind a proxy that held their bytes back. It could not delay TCP's own packets, so the mesh's
limit of 3 s for an acknowledgement is untested. Two figures are two runs, before and after the second change below.

| network | fixed timeout | following single trips | timeout at the end, s |
| --- | --- | --- | --- |
| those bursts | 53 elections | 3, 3 | 3.6, 4.4 |
| round trips of 300 ms | no leader | 1, 1 | 0.84 |
| round trips of 1 s | no leader | 1, 1 | 2.9 |

A quiet network lost nothing. On a small `failover` workload with faults 4 s apart, `f701e07` and `6575746` ran alternately on 4 cores.
All six runs were valid.

| longest run of refusals, ms | fixed timeout | following the network |
| --- | --- | --- |
| kill | 0, 0, 0 | 28, 0, 7 |
| pause | 65, 68, 64 | 64, 63, 60 |
| isolate | 110, 92, 203 | 73, 81, 74 |

**One slow trip is not enough.** My simulated partitions dropped messages, and real ones hold them. On 20 machines (`842ac47`), servers that had been
cut off got their pings back late at the heal, and the next loss of a leader cost 1.1 to 1.3 s. Since `261aa62` only a leader's trips are
remembered, and only when a second begins within 3 s of the first one's end. A test that holds messages up showed a timeout of 6 s before, and
130 ms after. It cost about two more elections: a median of 5 in those bursts and at most 7, over 60 seeds. That commit raised the test's limit
from 5 to 8, which the audit rightly refused. The limit is 5 again, and the system was mended: slow trips of two different leaders bear each other out even
if they overlap, as a partition delays only one. The median is 3 and the most 5.

**The price** is a slow election on a slow network. In simulation a silent leader is replaced in 2.3 s at round trips of 300 ms,
9.3 s at 1 s, and about 4 s amid the bursts. A leader whose whole process stalls again and again is still deposed each time.

**Wrong guesses.**

- I first stretched every wait by the worst trip, and fixed each wait when it began. One of 40 chaos seeds then had no leader 10 s after
  it was healed. Only the timeout now remembers. The other waits follow the latest trip, and shrink while they run.
- I thought that a paused server could never be needed for a majority's echo. With two of five servers on the old release, which sends
  none, one pause raised the timeout to 5.6 s. A server that wakes now ignores the pings that waited for it.
- At round trips of 1 s, two founders kept spoiling each other's attempts. The second heard that the first was no longer free just before
  its invitation came. Invitations now go first, and the wait for missing servers grows with the trip.
- I put Raft's own check of the quorum off to 6 s, believing that the member's asked the same. But it left out the old seats, which count while
  a vote moves. A leader stuck there held on for up to 12 s, and about 1 in 700 seeds of the whole system's simulation showed it.

One of 4,000 chaos seeds (3185) then failed through a fault of the test. A slow disk held a requested removal up until after the test
had looked for servers to readmit. The test now also demands that such changes end, within the same 10 s.
