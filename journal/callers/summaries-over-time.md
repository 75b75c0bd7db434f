# Summaries over time

## The problem

Planners ask for peaks, energy and "was it ever overloaded". The only way was Prometheus's maximum of a scraped upper bound, which gave 4,210 kW for a true peak of 3,322, and which says nothing when scrapes are missing.

## Where to add up

| option | why, or why not |
| --- | --- |
| The command pages through `GET /v1/replies` | A page is 8 MiB, or about 70 replies of 1,000 groups. A day would be 1,200 pages and gigabytes of JSON, and other languages would get nothing. Not built. |
| Keep running summaries beside the record | It would be quick, but is new stored data, with its own crashes and gaps. Not built. |
| Each server folds its own record, and one merges the folds | Chosen. Nothing new is stored, and an old server, which does not know the call, counts as away. |

A search holds a server's one searching turn for at most 3 s, so a summary goes back in pieces, and sizes them by how long the last took. Pieces divide the replies by when they left. My first draft divided them by instant, which made the pieces' searches overlap, and would have lost a slow reply at each seam.

## What counts as missing

The record's own coverage is not enough: when no majority is up nobody asks, and every record is whole. So the folds carry the runs of their instants, and a pause beyond the question's `OverdueAfter` is a missing reply. A shorter pause, as in a change of server, is an instant that was not asked.
A record does not hold `every_ms`, so the present setting is used. After an edit from 1 s to 60 s, an older silence of under a minute goes unseen. The bounds are still true of the instants asked.
A round may be under way, and a decision's no is recorded only once it has been shown. At first such replies were left out unsaid, and a tester was given a complete maximum that lay below a reply that had just been shown. Each server now waits up to 1.5 s for its own, and otherwise says `awaited`.

## Whether a group's sensors changed

A reply has only its count of sensors and its inventory's version, and old inventories are not kept. Equal counts miss a swap. Refusing at any new version would refuse every feeder for one meter's edit.
The history of edits names the sensors, though not their old labels, and that is enough. If none of a group's present sensors has been edited since the first reply, all were in the group at both replies. If the counts are also equal to today's, there were no others.
This refuses too much in two cases: an edit to a member that leaves it a member, such as a new `max`, and an edit too large for the history to list.

## Checks and figures

`TestSummariesHoldTheTruth` checks 2,000 seeded histories against their true values, in exact arithmetic. It caught each of nine bugs put in by hand: each of the four conditions of completeness, two of the same-sensors argument, the outward rounding, a no without completeness, and a wrong end in `change`. It was not checked against Prometheus.

A day of 1,000 groups each second, with random bounds, is 86,400 replies and 1.6 GB of one server's record. Its summary took 37 s, and that of 11 minutes 0.46 s. Each is one run, on a busy machine, with three servers and their field on four cores. `BenchmarkSummary` makes the same records.
Hurried queries to the server that was reading, about 90 a second for 7 s, alternately without and with a day's summary:

| | median, ms | p99, ms | refused |
| --- | --- | --- | --- |
| without | 5.40, 5.27, 5.30 | 9.4, 9.3, 9.8 | 0 |
| with | 5.41, 5.14, 5.30 | 10.4, 9.1, 12.0 | 0 |

A summary keeps one core busy. It was not tried on a server that has none to spare, nor beside 3,000 queries a second, whose records it must also decode.

`spread` was built later, as [a question that ranks](../planning/spread.md).
