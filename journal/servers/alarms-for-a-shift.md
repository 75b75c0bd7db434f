# Alarms for a shift

## The problem

A voltage near its limit paged eight times in nine minutes. Every page was critical and had no value. A count had one alarm, so a second hot transformer raised nothing, and `by (id)` stops at 1,000 groups. Nobody could acknowledge anything.
This builds on [the count of transitions](counting-an-alarms-transitions.md).

## Side queries

A decision is narrowed only until its verdict is certain. A no of 250 to 252.9 V says nothing about a margin at 251, and a yes to `count(oil > 95) > 0` stops at the first hot sensor.
So a round asks ordinary queries beside the question, at the same time: the decision with its limit moved inside, or the exact count with its list. The engine and the field link are unchanged, and a divided site needed nothing.

| option | outcome |
| --- | --- |
| Teach the planner a decision with two limits. | Argued. It would have crossed the planner, the partitions' messages and the judge, for one caller. |
| Ask about the margin after the reply. | Argued. One dead feeder uses up the deadline, so the others would never clear. |
| Ask for the figure with some accuracy. | Argued. No accuracy settles a value that lies near the margin's edge, and every group pays. |
| For `each`, a pattern of the ids that are on. | Argued. Each change of the set is a new selection to resolve and to shape bands for. |
| **Restate the text, and ask at once.** | Kept. A clear can take one more round, since the last round says whether to ask. |

The price is that a side query speaks of its own instant, so the reply that is shown may be wider than the one that cleared the alarm.

The asker alone weighs the replies, and its result names the alarms that it ends. Only those end, so a missing or refused side query is safe by default. Whether an alarm is on comes from the book, which the log keeps, so a margin needs no storage.

## Very many sensors

A part for each of 48,000 sensors would be posted, counted, scraped and paged every second. So 1,000 have places, and one more part stands for the rest, and has its own alarm. It stays on until the sensors that left it have their own.
That part also gives the no that a quiet sensor lacks after a rebuild. A sensor that is absent from a count's lists fails only if the lists add up to the count's high end: an overloaded refusal lists nobody.

A sensor that leaves the selector loses its alarm, though a group that loses its sensors keeps its own. Otherwise one scrapped transformer could be cleared only by removing the question, with every other alarm in it.

## Measured

Three servers and the field shared four cores of a machine with a load of 50 to 200. Each row is one run of 15 s, in the order below, while another client asked a feeder's load. Costs are for each second.
The first two sites are the built-in grid, with 48,000 temperatures. The third has 480,000 that are sampled every 10 s and drift slowly, so its costs do not compare with theirs.

| site | question | passing | probes | sensor cost | station cost | servers' cores | other client's median, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| undivided | each, above 102 | 28 | 32 | 90 | 1,130 | 0.39 | 100 |
| | with a margin of 2 | 35 | 11 | 33 | 1,393 | 0.55 | 59 |
| | each, above 95 | 1,349 | 16 | 51 | 2,167 | 0.59 | 63 |
| | each, above -20 | 48,000 | 5 | 17 | 836 | 0.40 | 61 |
| | the plain decision, above 102 | | 6 | 17 | 1,072 | 0.44 | 56 |
| | none | | 3 | 14 | 58 | 0.27 | 49 |
| 4 partitions | each, above 102 | 30 | 28 | 81 | 1,480 | 0.86 | 56 |
| | with a margin of 2 | 34 | 16 | 46 | 1,803 | 0.67 | 79 |
| | each, above 95 | 1,360 | 7 | 40 | 2,174 | 0.94 | 58 |
| | the plain decision | | 6 | 16 | 1,018 | 0.74 | 52 |
| | none | | 6 | 15 | 59 | 0.52 | 60 |
| 480,000 | each, above 102 | 291 | 2 | 2 | 230 | 0.82 | 6.0 |
| | with a margin of 2 | 298 | 10 | 11 | 140 | 1.01 | 6.1 |
| | each, above 95 | 2,015 | 6 | 11 | 130 | 0.77 | 5.8 |
| | the plain decision | | 0 | 5 | 131 | 0.53 | 5.7 |
| | none | | 0 | 4 | 131 | 0.52 | 5.9 |

Each site's first row began within a minute of a cold start, when bands were probably still forming. Most of the cost is the stations' vouching, which the plain decision pays too. An exact count with no bands at all probed every sensor, about twice.
The other client was never refused. The machine was too busy to compare tails. Weighing a round takes 0.14 ms with 5 sensors passing, 18 ms with 48,000, and 61 ms with 480,000, outside the scheduler's lock.

A voltage then wandered between 251.5 and 254 V for ten minutes, on three servers with TLS, with Prometheus and Alertmanager. The leader was killed once.
`max(voltage) > 253` paged 18 times. With a margin of 2 it paged once, and so did `each`. Both still held at 251.01 V, and ended at 251.

## Labels

PromQL can join only labels whose names it knows, so the one series for each question that was planned could not work. There is one for each alarm, and the alert starts from that.
An alert is its labels, so they are remembered through an outage as the count is. The interval is an annotation for the same reason. Its two queries make the rule take 0.8 s for 1,000 firing alerts, on that busy machine.
The rule cannot tell a target's labels from a user's, so those reach the alert too. Plain questions have no such series, and their alerts' labels are as they were.

Two mistakes showed only afterwards. The warning that Bracket cannot tell took the best of a question's series, so the other sensors hid a dead one. And vmalert writes `<no value>` for a missing label, where Prometheus writes nothing.

## Acknowledgements

One stores the hold's count, through an ordinary audited change, and is in force while the count equals it. If two servers number one hold differently and then merge, it lapses, which is the safe side.

## The search

The simulation of standing decisions has a plant whose replies are no narrower than they must be. No alarm may end unless its sensor has been seen cool, and in the end every server must give each hold the same number.
It passed 1,500 seeds from 1000, and catches three planted bugs. Acknowledgements themselves are tested only with real servers.
