# One of each in the lab

The lab had two senders, two formats of recording and two studies that had each been run once. Every change to the API or to the rule for a valid
run had to be made in all of them. What follows was removed, and is whole in df31a54.

| removed | why | what is lost |
| --- | --- | --- |
| `lab/tsdb`, which fed and asked Prometheus and VictoriaMetrics | its result does not change with our code | nothing but the ease of repeating it |
| `lab/hindsight`, a lower bound on cost for a planner that knows the future | no policy can approach it, so it never guided a choice | the same |
| the audit's sender, streams, resending and variants of queries | `bench --plain --save` sends without a client library, and its recording is JSON lines | `sampled_after` and marks of service are now checked only in the simulation, not on real processes |
| `audit contract` | the server's own tests and its OpenAPI test cover the paths and codes | a second opinion on them |

The audit keeps its own parser, truth, ordering and yardstick. Sharing those with `lab/check` would save about 700 lines, but they are the reason for
having it: the two were written apart, and work differently. One sweeps the samples' changes, and the other steps through every millisecond.
