# Moving between links without snapshots

**Problem.** On 20 machines, `5530891` failed a class when the field was parted from its leader: 62 refusals at the Go client. In the one run that had passed, over half of that
fault's refusals came as it healed. Both followed from one design choice, that every change of link cost a snapshot from every station.

- A move was dear, so a process asked its own server first, and the relays only when that too had timed out.
- The snapshots of 100,000 sensors then went through two relays, just as the leader had queries to catch up on.
- When the link was made anew, the leader greeted it, and all the snapshots came again.

## The rig

Five servers had three cores each, and 24 field processes and `audit record` had the rest of 24 cores. Each server, each half of the field and the recorder had a network namespace, and
[tunnels](../planning/the-cold-start.md#reproducing-it) joined them. A server's tunnel took 15 µs a packet and 10 ns a byte on its own cores, and could drop what went to chosen machines.
The load was `day`, seed 22, at 3,000 queries/s over TLS. These runs judged only each reply's time and status. The rig is not in the repository, and it is harsher than the real machines were.

## Options

| option | verdict |
| --- | --- |
| Shorter waits alone | [Rejected before](../servers/shortening-a-loss.md#a-field-that-is-parted-from-its-leader): every stall of the leader would bring all the snapshots. |
| Each station sends an empty frame after a move, and the leader forgets its probes | Not built. It needs no new format, but costs 4,000 frames, and loses the acknowledgements and offers. |
| **Both ends keep a second of what they sent, and send again what the other missed** | Chosen. It needs four more fields, and so version 3 of the link. |

Sending again adds no new kind of evidence. To the leader it is a frame that was delayed or repeated, and a gap still brings a snapshot. Only the clock readings are renewed.

With moves cheap, a large process asks every server at once. A leader that was merely slow answers first by the direct link, so the race tells a stall from a cut with no further wait.

The field was parted from the leader and two followers. Cells are refusals, from three runs of each version in turn.

| what was lost | `5530891` | `ca507f8` |
| --- | --- | --- |
| both ways, for 5 s | 133, 70, 100 | 5, 3, 4 |
| what the servers sent, for 5 s | 42, 47, 37 | 2, 0, 2 |
| what the field sent, for 2 s | 158, 143, 147 | 0, 0, 0 |
| both ways, at 30 µs a packet | 89, 129, 155 | 4, 3, 3 |
| 1% of all packets, for 16 s | 1, 9, 9 | 5, 2, 4 |
| nothing, for 6 s | 0, 1, 0 | 3, 0, 1 |

On 20 machines, the two partings of `febeb30` refused 3 and 3, against 62 and 11.

The rig never showed the refusals at the heal, with either version. A process now declines a greeting that it does not need, which only a test in the simulation shows.

## What went wrong on the way

- **The engine still thought the probes overdue.** A snapshot used to make it forget them. With only the way down cut, the simulation refused for 104 ms and failed its test.
  The engine is now told what was sent again, and that became 24 ms.
- **A process went back to a bad link for any answer**, and tried every second. [A review measured that](../checking/reading-the-code.md#a-fifth-reading). It now needs a prompt answer, and each try doubles the wait.
- **We asked when the leader was last heard**, to decide whether a move needs snapshots. A process that speaks once a second then always sent them. What matters is how long a frame has gone unanswered.

Two fault tests had counted snapshots as proof of one move. They now count the moves, with the same limits. Reviews found our first two rewrites weaker: one allowed several moves, and one did not hear from every station.

A process of an older release does not number its moves, so each of its seeks now draws its orders. If that relay cannot reach it, they are lost until it next speaks, which is within 3 s.
