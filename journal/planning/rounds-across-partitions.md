# Rounds across partitions

## The problem

One planner cannot hold millions of sensors, so a site is to be split into partitions. A reply must still speak of one instant,
and the partitions must share its accuracy at about the cost of one planner.

## What is built

[The manual](../../docs/large-sites.md#queries-across-partitions) describes the protocol. The planner takes a coordinator's round as an ordinary one with a single waiter:
its instant is given, its target is dealt, and it takes reports in place of a reply. A min treats the other partitions' ceiling as one more sensor
that is about to read it, so scouts work unchanged. Blockers, lists, targets and trimming moved to `internal/engine/tally`, where the planner and the coordinator share them.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Who puts the instant on a replica's clock? | The plan was the site replica of the receiving server, since only that hears every server. Every Open would then cross one more loop, and a busy one. | The sender. An Open names the last beat that came from the receiver, and how long after it the instant was. The receiver needs no state. An instant in the future cannot be dated so, and the coordinator waits for it, which costs a moved round one hop. |
| Who retries a query that lies in one partition? | A relay with its own retries needs all that a coordinator has: the order of replicas, limits for a lost partition, and the count of 5 s. | The relay tries once, and then hands the query to a coordinator, as a round with one part. |
| Does the relay have a loop? | A loop would add two hand-overs to five queries in six. | It runs under a lock, on whichever goroutine has the query or the reply, and the site's turns are its timer. |
| Who spends a budget? | The plan was the coordinator, when it deals. But a min has no offers to price, and a relayed query has no coordinator. | Planners pay as they probe, from one account for the server. The coordinator only checks a count's or a sum's offers first. Otherwise the first partitions would spend all, the query would fail, and the client would never save up. A min that runs on several servers at once can overdraw once, and then repays that. |
| When is standing demand told? | In the Open, where a decision's or a percentage's width is not yet known. | In the Aim or the Close, for every kind of query. |
| When do reports list their sensors? | Only at the end, on request, costs a hop and leaves the fallback with no lists. | In every report of such a round, spaced out by its size. |
| Does an edit start every wide query again? | That would bring back [the refusals beside an edit](../bugs/bug-45-an-edit-refuses-its-neighbours.md). | The round ends, but a query whose sensors were spared keeps its instant, so its probes still count. |
| How is the coordinator's own centre preferred? | By the centres' names. | By the round trips that the site's beats measure, which needs no setting and is right when a name is wrong. |

## Where the design needed more

| the design | what was built |
| --- | --- |
| An instant is never clamped. | A replica then needs a way to say no, so a report can be void. The coordinator asks the next replica, and then takes a new instant. A replica with no majority must not count as saying no, or the healthy partitions would start again for ever. So every message also says whether its sender is ready. |
| The doubt about an instant joins `Hidden`. | That widens only towards later times. A lone round whose clock lost 2 ms simply speaks of an instant 2 ms later, but partitions on different machines would then speak of different ones. So a dealt round also widens towards earlier times. This was found by argument, and no test shows it. At first every round widened so, which doubled the doubt and refused an exact sum in seed 100000000232. But the clock cannot have read less than at the beat that the instant is dated from, so a replica on the coordinator's server needs none of it. |
| Another replica is asked after 40 ms of silence. | Reports leave only on a change, so a healthy replica is silent too. The coordinator repeats itself after 12 ms, unless that replica has spoken of any other round meanwhile. The answer is a few bytes, unless a report was lost. |
| The width that boundaries take is removed before dealing. | That was not enough: 3 seeds in 300 refused a decision on a min or max. A round now also moves when all is gathered and only the instant blocks. |
| A dead partition stands at its limits. | One that falls silent after reporting keeps what it proved, but all its sensors count as blockers. A verdict that limits alone settle waits until the partition has been lost for 5 s. |

## What the tests found

The package's own simulation runs four real fronts over one to four partitions of real nodes, with encoded messages that are lost, repeated and delayed, deaf replicas,
edits and moved stations. It judges every reply and fallback at the instant that it names, with its lists. A differential test gives the same random questions to a whole site
and a split one, beside a cut station and a sensor out of service. It demands the same status, reason, verdicts, counts, blockers and skipped sensors. Both passed at once,
on 150 and 200 seeds. Two bugs were left for replays of full workloads, and for the chaos:

- **A reachable part that did not add up.** In `tail`, 14 refusals of 6,864 counted a sensor out of `reachable` without naming it. A report named its blockers from fresh evidence, but counted them from a tally
  that was a moment older. A report with blockers now reads its parts again first. And since names may come too late, a refusal has no reachable part unless every partition's are complete.
- **Rounds that asked nobody.** After the blackout in `failover`, a round that began before the partitions were placed kept its empty lists of replicas for up to 5 s.
  That made 382 `too_slow` refusals, against 36 on one partition. Such a round now starts again, which leaves 72.

Fifteen planted bugs are caught. Three needed a directed test. Random questions never overlapped enough to join two rounds' reports. A rig that did not resolve a question
first, as the desk does, sent every new one past the relay. And dealing out the boundaries' width only causes a needless move, which other rules cause too, so its test plays the partitions by script.

[What wide rounds cost](what-wide-rounds-cost.md) has the measurements.

## What remains

- A group that lies in one partition still waits for an Aim, which costs a `by` query one hop.
- A forwarded query's `instant_ms` is later than its true instant by the reply's time in transit.
- Once, while a real server's clock was stopped, a reply of a split site did not name a sensor that was already out of range. That has not been reproduced or traced.

## A refusal that was traced on the way

[Seed 3500020069](../bugs/a-query-waits-across-an-edit.md) blamed the wrong sensor, because its refusal was the one kept from before the round moved.
At the new instant, another sensor was probed for four samples. A row with only the newest crossed that probe, and was taken for its answer 8 ms before the real one came.
Such a row no longer ends a probe in its first 400 ms. After that it does, since a station on a slow link sends nothing else.
