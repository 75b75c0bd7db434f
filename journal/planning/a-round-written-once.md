# A round, written once

## The problem

The planner and the coordinator each had their own code for a query's overtime, its fallbacks, its tightest earlier refusal, whether it is met, and the bounds of its reply.
The planner also tested on dozens of lines whether a round had been dealt by a coordinator.

## Options

**One owner for everything.** The coordinator would keep all waiters, and an undivided site would be one partition that it calls.
That was easy to try, since a coordinator can already treat an undivided site as partition 0: three conditions sent every query that way.
These are replays with three servers, at 0.3 of full size for 60 s, and a timed replay (`--cpu-time 1`) of `trip` at half size. The p99 is the mean over the classes.

| workload | field cost, as it was | through a coordinator | p99 in ms, as it was | through a coordinator |
| --- | --- | --- | --- | --- |
| `day` | 2,446 | 2,448 | 101 | 101 |
| `adhoc` | 11,326 | 11,429 | 104 | 105 |
| `tail` | 7,670 | **10,322** | 575 | 581 |
| `trip`, timed, one run | 29,604 | 31,293 | 96 | **128**, with 4 bad refusals |

I had expected the messages to cost `day` some latency, and they do not. The loss is elsewhere. A planner that knows the accuracy can make up for late sensors,
postpone probes, wait for pushes, and merge a crowd's lanes. A coordinator has none of those rules, and they need each sensor's prospects, which a report does not carry.
I did not find which of them accounts for the 35% in `tail`. A direct call in place of messages would bring none of them back.

**Share the rules, and keep two owners.** This was chosen.

- Package `waiting` has the deadline and its overtime, the spacing of fallbacks, the kept refusal, and the step from totals to a verdict and a reply. Both use it.
- In the planner, what a waiter wants of its round is one interface, `asker`, with one type for a client and one for a coordinator.
- Blame was already shared where it can be (`tally.Blame`). Each side only lists its own blockers, which are sensors for one and reports for the other.

Replays of `day`, `tail` and `adhoc`, undivided and in four partitions, print the same as before, byte for byte.

## What remains twice

Both still have a lane, a round and a `settle`, since they wait for different things: evidence, or reports. The planner still asks whether a round was dealt where its behaviour truly differs, such as in moving an instant.
