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

## The last comparison

Commit 9869fc0 ran alternately with the others on 16 quiet cores, three times each, with the first 30 s left out.

| `utility` with five faults, Go client | 1a302e4 | 9869fc0 |
| --- | --- | --- |
| extra refusals: killed | 141, 138, 117 | 2, 2, 5 |
| paused | 281, 239, 240 | 8, 2, 4 |
| isolated | 427, 303, 301 | 6, 14, 15 |
| wiped | 140, 93, 110 | 2, 1, 2 |
| rewound | 134, 89, 89 | 7, 5, 7 |
| cost in the second of the loss, over the mean | 1.42 to 1.99 | 0.87 to 1.11 |
| field cost | 8,272, 8,520, 8,546 | 7,037, 7,138, 7,024 |
| field cost for plain callers | 9,551, 9,448, 9,486 | 7,584, 7,459, 7,370 |
| their late replies | 133, 6, 19 | 35, 6, 37 |

| without faults, all valid | df31a54 | 9869fc0 |
| --- | --- | --- |
| `utility`: field cost | 7,080, 7,047, 7,085 | 6,686, 6,703, 6,674 |
| p99 of 200 ms queries | 96 to 97 ms | 102 to 104 ms |
| cores for three servers | 1.7 to 1.8 | 2.6 to 2.7 |
| sliced site 11: field cost | 18,851, 18,863, 18,883 | 16,315, 16,285, 16,396 |
| cores for three servers | 2.3 to 2.4 | 3.8 to 3.9 |

So the design costs 7 ms and over half as much CPU again, and refuses a fortieth as much when a server goes. The fall in field cost includes the new policy's.
We did not look at when the plain callers' late replies came. A returning server that left pushes' terms alone for 10 samples, not 3, did not make the later seconds cheaper: 964 against 947 in replay.

## What went wrong on the way

- Field processes took `Seed|1` as their key, so pairs of them collided, displaced each other and gave no answers at all.
- A refusal that had passed no barrier carried a version, and one went backwards. Such refusals now have none.
- A busy server read its peers' beats late, took them for silent, and called their field links to itself. Silence is now counted in the time that it has processed.
- A query that limits settle was first made to wait for every sensor, and then only for half its deadline. The second broke a test
  in which no field had connected, and the test was changed to suit. Undoing both broke a contract case. Now only a verdict waits for a station that has yet to connect.
- A server that copied a peer took over the place of a dead second copy's unfinished frames, and ignored the real station for good. Seed 73 found that, after an unrelated change of timing.
- `TestSumWithTimeToSpare…` compared with a constant that held only for the old policy's band. It now measures the band.
