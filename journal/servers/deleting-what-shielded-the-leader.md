# Deleting what shielded the leader

**Problem.** Once every server answered, no query waited for Raft's leader. But `internal/cluster` still had all that had been built to
keep a leader, or to replace one within 150 ms: [hand-overs](handing-over.md), [timers that followed the network](timing-elections.md),
its own check of the quorum, and confirmations for a read barrier that nothing called.

**Choice.** `1f37dde` deletes them. A heartbeat is 50 ms, and the timeout 500 ms. A closed connection still skips the wait, and followers still
campaign in turn, because a split vote that outlasts the wait for a founding would drop all evidence. Seats and foundings stay: they keep
an old disk from voting.

A renewal rests on an older leader being unable to commit. `TestChaos` had checked that through confirmations, and now checks it on commits
themselves. It passed 1,000 seeds.

**The price**, in simulated time, as median and worst:

| | before | after |
| --- | --- | --- |
| a new leader after a kill | 21, 25 ms | 61, 64 ms |
| after a pause or a partition | 150, 157 ms | 556, 566 ms |
| after the leader goes deaf | 151, 159 ms | 749, 849 ms |
| two of three servers restart at once | 0.74, 0.87 s | 1.15, 1.88 s |
| the slowest round trip that is tested | 1 s | 0.3 s |

The first three delay only changes of the registry, and a restarted server's admission. Queries do wait for the fourth. I chose half of etcd's
usual timeouts for that reason.

| option | verdict |
| --- | --- |
| Raft's own election timer | Rejected on paper. It cannot be seeded, so a simulation would not repeat. |
| `httputil.ReverseProxy` for changes that must reach the leader | Rejected on paper. Servers know only each other's peer addresses, so it needs HTTP on the peer port, or new addresses in the log. It would replace the 75 lines of `calls.go`. The 144 of `forward.go` decide when a change may be tried again, and would stay. |
| gob for the cluster's three JSON messages, as for the other small streams | Built in `99c0d95`, and reverted. A decoder for each message took 100 seeds of `TestChaos` from 10 to 30 s of CPU. |
| JSON for the streams that use gob | Rejected on paper. A 200 MiB inventory in base64 exceeds the largest message. |

## The count

Each cell is lines, numeric constants, and the durations among those.

| code | last release, `df31a54` | last single leader, `1a302e4` | after, `49d0cc7` |
| --- | --- | --- | --- |
| decisions about answers | 9,054; 178; 56 | 9,319; 185; 62 | 11,214; 204; 63 |
| `internal/server` and its `httpapi` | 3,620; 59; 31 | 4,055; 62; 36 | 4,443; 57; 29 |
| `internal/cluster` | 2,864; 42; 21 | 3,166; 49; 21 | 2,814; 34; 6 |
| all that a query waits for | 15,538; 279; 108 | 16,540; 296; 119 | 15,657; 261; 92 |

The last row is the sum of the three, without `internal/cluster` in the last column. "Decisions" is `internal/engine/node` and all that it imports, apart from the
vocabulary (`api`, `inventory`, `query`, `wire`, `clock`, `interval`) and `internal/cluster`. Lines include comments and blanks, and leave out tests and generated codecs.
A constant is a value in a `const` declaration, found with `go/ast`, that holds a number or a unit of time and no `iota`. So limits and sizes of formats count, and
numbers written inline do not.

**Wrong guess.** The design was expected to shrink the code. The decisions grew by a fifth: replication took the place of hand-overs, and
reading on demand and a new policy came in the same period. A query depends on fewer lines and constants only because Raft has left its path.
