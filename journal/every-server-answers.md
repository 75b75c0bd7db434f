# Every server answers

**Problem.** One leader held all evidence, all field links and all planning. Its loss cost an election, a snapshot of every station and
up to 2 s of refusals, and two large runs had failed on its one goroutine. [That choice](one-leader-does-the-planning.md) had been argued, never measured.

The last commit with one leader is 1a302e4, and 6522002 replaced it. [What was deleted](deleting-what-shielded-the-leader.md) has the lines and constants:
the decision code grew by a fifth, which we had expected to shrink. [The proof](proving-the-replicas.md) is an entry of its own.

## Choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| What orders the evidence? | Nothing. Each server has its own stream, and a station's frames carry their own order. | Raft for frames | A log has a leader, and its loss is the pause that we were removing. |
| When may a round read? | Only after its barrier. | Tallying at once, and reading again what changed | One rule, and no second path to get wrong. It costs a round trip between servers. |
| How do servers learn of probes? | Requests ride in the streams, and the station's gateway sends each once. | Calls to the gateway | No new message or retry, and every planner can count on every probe. |
| Who sets prices? | Every server, from the same notes of demand. | One owner for each question | A move loses nothing. The price is that the policy's CPU is spent on every server, and it is now a quarter of an engine. |
| What is a generation? | A renewal in Raft's log, asked for when no majority has kept its evidence. | A term of election | An election no longer means that anything was lost. |
| When does an inventory take effect? | Once a majority wants it. | Forwarding queries until all have it | Forwarding was the only use of a second path for queries. |
| What is `version`? | The generation, and the highest Unix second that any applied batch names. | A count of frames | Counts differ between servers that have applied different stable prefixes. |

## Where a question is answered

Forwarding each query to an owner was not built in the servers: it adds a hop, a second loss to detect, and a hot question cannot be spread.
What it would gain is shared rounds, and that can be had with no hop by letting the Go client choose the owner. Both ways were built there,
and run for 45 s on 8 cores with three servers. In turn is 7230e68, and by a hash of the question is 01572f9.

| workload | in turn: answered | by hash: answered |
| --- | --- | --- |
| `market` | 49% | 67%, 69% |
| a sliced site, number 8 | 96% | 96%, 89% |
| `trip` | 65% | 57%, 66% |
| `adhoc` | 83% | 80%, 85% |
| `day`: field cost | 6,960 | 6,956 |

Only `market` is beyond the noise, and two of the in-turn figures have an older policy. The hash stays. Plain callers are answered where they arrive.
**Wrong guess:** the first pair seemed to show 12% less cost by hash. A change of policy had landed between the two builds.

## Against one leader

Three servers, 20 field processes and the sender shared 8 cores. These are single runs, but for the last column.

| extra refusals when a server is | one leader | every server, first build | later builds |
| --- | --- | --- | --- |
| killed | 78 | 0 | 0 to 22 |
| paused | 423 | 0 | 2 to 203 |
| isolated | 347 | 33 | 0 to 189 |
| wiped | 8 | 0 | 0 to 3 |
| rewound | 219 | 1 | 0 to 16 |

On `day` the two cost 7,076 and 7,129, with a p99 of 106 ms each. The second of a loss cost 0.9 to 1.5 times the mean.
The high figures are not the loss itself: most came seconds later, while two servers did the work of three on a full machine, or as the third came back.
Five servers on the same 8 cores were worse than three. [Working within eight cores](working-within-eight-cores.md) follows that.

**A server that returns.** Clients sent it its share as soon as it had caught up, while it was still taking its links back and laying out its sets.
It now invites queries 400 ms later. Over four losses in a run, bad refusals fell from 102, 59 and 47 to 48, 51 and 27.

## What went wrong on the way

- Field processes took `Seed|1` as their key, so pairs of them collided, displaced each other and gave no answers at all.
- A refusal that had passed no barrier carried a version, and one went backwards. Such refusals now have none.
- A busy server read its peers' beats late, took them for silent, and called their field links to itself. Silence is now counted in the time that it has processed.
- A query that limits settle was first made to wait for every sensor, and then only for half its deadline. The second broke a test
  in which no field had connected, and the test was changed to suit. Both were undone: only a sensor at a connected station is given up.
- A server that copied a peer took over the place of a dead second copy's unfinished frames, and ignored the real station for good. Seed 73 found that, after an unrelated change of timing.
- `TestSumWithTimeToSpare…` compared with a constant that held only for the old policy's band. It now measures the band.
