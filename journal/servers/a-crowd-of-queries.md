# A crowd of queries

## The problem

The `trip` story had never been valid. Every 4 s its scripts send about 5,000 queries within 25 ms, and their sums need about 50,000 probes.
A timeline of one server showed four things in turn. Every round awaited vouches, which queued behind pushes. Small rounds with 500 ms then passed large ones with 200 ms.
Urgent probes queued behind theirs. At last, queries that had not been begun were shed. A replay in which work takes no time still sends 93% of those probes, so the cure had to be less work and a better order.

Refusals are a poor measure, since they come all at once as a deadline passes. So a timed replay now prints the **drain**, which is the mean of the crowds' p99 reply times:

    bracket replay --workload TRIP --servers 3 --cpu-time 1 --until 45s

It charges nothing for codecs, HTTP or other goroutines, so it flatters the helpers. Builds must run side by side. A measure of the engines' CPU time in an untimed replay was tried and dropped: rounds are then looked at far too often.

## Each change alone

Every figure here was taken on 32 cores with a load average of 50 to 180. Compare only within a row.

| change | measure | before | after |
| --- | --- | --- | --- |
| Reports pass between servers in whole bytes | coding and reading one report, µs; its bytes | 3.1; 25 | 0.48; 95 |
| The field link is read by words | reading one report, µs | 1.8 | 1.1 |
| Profiles and bands skip needless work | `Learn`; `Choose`, µs | 5.6; 0.80 | 3.4; 0.65 |
| Prefetching reports, vouches and probes | a crowd's frames in the prototype, ms; not measured again | 91 | 70 |
| The rules for a crowd | drain on seed 21, ms; bad refusals | 204; 30 | 183; 6 |
| A helper chooses offers | the same, in another batch | 179; 4 | 177; 3 |
| Helpers apply routine frames | the same batch | 177; 3 | 157; 0 |
| | `BenchmarkTakingFrames`, µs for 25 reports | 7.6 | 5.3 |
| Prefetching a batch's stations | the same benchmark, a vouch; 25 reports | 4.5; 7.6 | 3.6; 6.3 |
| JSON without reflection | a request; a reply, µs | 6.5; 2.4 | 0.9; 0.7 |
| Collecting between crowds | see below | | |

The first four left the output of four replays identical: `day`, `tail`, `adhoc` and a small `trip`.
The helper for offers gains next to nothing at this rate. The prototype showed its worth only at twice the rate, where refusals fell from 27 to 0.

All together, on seed 24, which nothing was tuned on:

| timed replay | before | after |
| --- | --- | --- |
| Go client: drain; bad refusals | 246 ms; 194 | 178 ms; 0, valid |
| Plain callers | 293 ms; 53 | 198 ms; 0, valid |

The target is a drain of 150 ms. At full size, `day` on seed 25 cost 7,158 a second against 7,134. At a tenth of the size on seed 23, `day` cost 0.3% more, the same in four partitions 0.4% more, `tail` 1.2% less and `adhoc` 0.6% less. All were valid.

A later timed replay of seed 7202 drained in 151 ms, with no base beside it, so it shows no gain. On 32 quiet cores, real plain callers' crowds took about 250 ms. Planning one-station rounds on several cores was not built.

## Real processes

None of these runs was valid. The machine was shared, and the simulated field lagged by over 5 ms for 16% of the time or more. No reply was wrong.

Collecting between crowds does what it is meant to. Without it, most of a server's collections came in a crowd or just after one. With it, all but the first two after the queries began were made in a lull.
**Its gain was not shown.** Six runs of seed 21 each way gave these bad refusals, which follow the field's lag more than the build:

| | bad refusals |
| --- | --- |
| With it | 55, 91, 128, 459, 2,707, 13,162 |
| Without | 42, 76, 111, 122, 747, 5,156 |

In the best of them, what failed was `max` in 200 ms, just after the trip.

On 32 quiet cores it won nothing either, **so it was deleted**. These are pairs of 17 s on seed 7301, with the drain in ms and a server's memory in MB.

| | with it | `GOGC=100` |
| --- | --- | --- |
| Plain callers | 247; 688 | 245; 590 |
| The same, on a slower host | 360; 659, and not valid | 377; 656 |
| The Go client, with each query twice | 230; 432 | 227; 430 |

`GOGC=300` gave plain callers 275; 1,066. So the collector is not what bounds a warm crowd.

## The rules for a crowd

They act while the queries in hand exceed twice the usual number by 256, so a steady load never meets them. In the prototype each was removed in turn, at twice the rate.

| rule removed | drain, ms | other effect |
| --- | --- | --- |
| None | 268 | |
| Instants keep clear of sample boundaries. | 294 | 26 more refusals |
| Copies of a question share a lane, and follow its round. | 283 | 244 more |
| Rounds skip needless rereading. | 281 | |
| Pricing waits. | 279 | |
| Short deadlines go first, in short turns. | 271 | 53 more |
| Queries may be begun late. | 269 | 59 more |
| Demand is dated by the query's arrival. | 273 | Field cost rises 5%. |
| Long deadlines wait while 8,000 probes are out. | 265 | |

The last shows no gain by this measure, and is the first to try deleting. These did not pay at all:

- Four partitions on real processes refused 10,000 queries against 400, with 65% more CPU. They need spare cores.
- Having lapsed sensors push on their sum's beat turned a tenth of the probes into pushes, and saved no time.
- Expecting a new `max` to recur changed cost by under 0.1%. `max` is still the weakest class, since each new one probes about 3,000 lapsed sensors.

## What review found in the prototype

- **Helpers could both make the store's list of anchors.** Any vouch may leave an anchor, and the list was made on first use. The prototype also gave up helpers for good once it existed, and on any site with real devices. Now it is made before they start, and a frame of an anchored sensor is not routine. This was found by reading, and no test showed it.
- **A sum's survey read the store's probes while the planner wrote them.** That was older than the prototype. It now looks at whether the latest report was a reply.
- **Whether the policy took even one step beside the planner depended on which goroutine ran first.** Now it always takes one.
- **A part that a min had skimmed was remembered as idle** without the check that its members were vouched for.
- **The collector's percentage was never put back** once crowds had ended.

## Between releases

The flat form of reports was first written as a field at the end of `Arrival`, as the usual rule suggests. But a peer link that is open when the level is raised stays open, and an older server would have skipped that field, and applied the batch without its frames.
So the form takes the packed one's place, where an older server fails to read it, and it waits for level 2. `Asked.Age` is a hint that may be skipped, and needs no level. `audit/upgrade.sh` passed from d92c87f0, back, and up to level 2, over 49,763 replies.

## Checks

Seeds from `CrowdSeeds` on make a crowd of one or two queries, and a flood of a few reports. They reach every function of the crowd's rules. 500 new ones passed, of seven kinds, and 18 under the race detector.
Seven planted bugs are caught. Three others were tried and were not, so they were replaced:

- Two let an instant run past the barrier, by up to 80 ms within one sample. The checker sees nothing wrong with such a reply, so a test of the planner, `TestCrowdsInstantStaysBehindTheBarrier`, now guards that bound, and catches both.
- One gave a late offer the wrong number. Servers never rely on an offer, so a test of the gateway now compares a helper's acknowledgements with the prompt ones.

## Left out

**Serving plain queries beneath `net/http`** took a query from 70 to 49 µs, of which JSON was about 7. It did nothing under TLS, or when a body came apart from its head, and it relied on the order in which `net/http` sets deadlines. With it, plain callers had 634 to 3,673 late replies against about 650.
A sound one would hijack the connection after its first query. It must then repeat the checks of tokens, sign-ins and origins, keep the count of connections, notice a caller that has gone, and hand the connection back for any other request. [That was built later](../callers/a-shortcut-past-net-http.md).
The prototype is the commit "Serve plain queries beneath net/http, and without reflection", which is not on main.

**Polling a quiet peer stream less often** showed no gain, and would leave a vote unread for up to 500 ms when the cores are busy.

## On 32 quiet cores

d92c87f0 and the new code ran alternately, three times each, by `bracket bench` on an AMD EPYC machine that did nothing else. The seeds had not been used before. No reply was wrong. Cells give the runs in order.

`trip`, seed 7101, 50 s and 152,425 queries, against b4b34a61. The host kept the cores waiting for 6.7, 7.1 and 2.2 s in the old pairs of runs, and 19.7, 1.7 and 0.5 s in the new.

| | d92c87f0 | new |
| --- | --- | --- |
| Go client: valid | 3 of 3 | 3 of 3 |
| bad refusals | 53, 38, 25 | 0, 0, 0 |
| answers | 152,252, 152,212, 152,152 | 152,313, 152,425, 152,418 |
| p99, ms | 281, 276, 264 | 211, 194, 199 |
| field cost a second | 46,766, 46,518, 46,811 | 41,133, 41,064, 41,059 |
| field kB a second | 1,003, 993, 1,002 | 903, 903, 909 |
| `--plain`: valid | 0 of 3 | 0 of 3 |
| late replies | 836, 962, 739 | 3,598, 645, 673 |
| bad refusals | 270, 92, 29 | 30, 7, 0 |

This seed is one on which d92c87f0 is valid too, so it shows room to spare, and not a run that was saved. Plain callers are still late, and were far later in the run that lost most to its host.

`day`, seed 7102, 60 s and 180,008 queries, against bc933e4f. The cores waited under 0.6 s in each run, and all six were valid.

| | d92c87f0 | new |
| --- | --- | --- |
| answers | 179,815, 179,790, 179,762 | 179,779, 179,846, 179,850 |
| field cost a second | 6,938, 6,891, 6,929 | 6,925, 6,908, 6,913 |
| field kB a second | 82.7, 82.5, 83.0 | 82.6, 82.6, 83.1 |
| p99, ms | 114.2, 112.9, 112.1 | 115.3, 114.3, 112.5 |
| a server's memory, MB | 317, 318, 313 | 329, 363, 367 |

After the store was closed, and the changes for floods and full links, e795f38d ran the same way. All twelve runs were valid, with no late reply, and the cores waited at most 3.8 s in a pair.

| | d92c87f0 | new |
| --- | --- | --- |
| `trip`, seed 7103, 48 s, Go client: answers of 146,659 | 146,191, 146,229, 146,207 | 146,644, 146,655, 146,648 |
| bad refusals | 36, 40, 33 | 0, 0, 0 |
| p99, ms | 306, 300, 269 | 214, 214, 206 |
| field cost a second | 38,614, 38,285, 37,701 | 35,149, 35,136, 34,961 |
| field kB a second | 887, 883, 883 | 832, 837, 841 |
| `day` in four partitions, seed 7104, 42 s: field cost | 7,108, 7,143, 7,142 | 7,136, 7,118, 7,111 |
| p99, ms | 107, 106, 105 | 105, 105, 106 |
