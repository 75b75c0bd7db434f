# Ordering the planner's work

**Problem.** On 8 cores, [a cluster was overloaded](working-within-eight-cores.md) by `trip`, `market`, `adhoc` and the sliced sites. At c940166 it
answered 72% of `trip`, 80% of `market`, 50% of site 8 and 73% of the worst class of `adhoc`. All four are valid in replay, where work takes no time.

Unless a section says otherwise, figures are single runs of 70 s on 8-core virtual machines, whose speed differed by up to a factor of 2.
"Bad" is the number of refusals that the rule of a valid run does not excuse.

## How we found the cause

A profile was flat, and had misled us before. A timeline of the engine's goroutine, with a line for each 100 ms, showed two things that no profile does.

- The goroutine ran for only 65% of the time even when it was behind. For 25 to 30% it was ready, and waited for a core, although others were idle.
- A server that fell behind did more work for each query, not less. Each round spoke of the latest instant, whose vouches had yet to come, so it read each
  part at least twice. Rounds were looked at in the order of their arrival, so one of 5 s delayed one of 200 ms.

## What was kept

| change | result |
| --- | --- |
| Order looks and openings together by slack, size and the caller's use of time; and take the earliest instant that suits a round's queries | bad: site 8 from 409 to 31, `adhoc` 3,000 to 1,512, `trip` 11,640 to 5,262. `market` went from 768 to 2,728, on a slower machine |
| Prefetch the evidence of the parts that are next | the share of time in opening rounds: `adhoc` 24 to 20%, site 8 20 to 15% |
| Pace a large plan by its deadline: 30 µs a probe, or up to three times as fast | from 10 to 25 µs, bad in `adhoc` fell from 1,676 to 78, and from 393 to 85. The replies to 45,000 probes had kept the planner from running |
| Renew the hurried promises that have no lease | bad in `day` from 12 to 1, for at most 1% more cost |
| Look less often at rounds with slack, by their number and what a look takes | bad in site 12 with faults from 14,691 to 6,880; site 9 from 1,075 to 154 |
| Keep revisions for each sensor, so that a frame about a station's other sensors leaves a part's tally standing | then site 12 to 398, and site 9 to 79 |
| Leave a refusal from the evidence with the handler, to be sent if the planner is held up | a query that was begun is no longer refused from physical limits |
| Grow the sender's stacks before a burst | its lag in `evening` from 270 to 28 ms. That was a fault of the bench, not of the servers |

Reusing the lists of finished rounds, recalling sums as well as counts, keeping the list of troubled sensors up to date by its changes, and
spreading the refusals of queries that run out of time together were not measured alone.

## What was tried and dropped

| idea | result |
| --- | --- |
| Send at once only the probes of deadlines within 30 ms, not 1 s | no difference |
| Give the policy half the share of time | 2.8% more cost on site 8, so it has its former share |
| Stop pricing on another core while the planner is behind | `too_slow` in a cold start rose from 1,125, 1,285 and 2,928 to 4,307, 2,444 and 6,364, and cost by 1 to 7%. It stays |
