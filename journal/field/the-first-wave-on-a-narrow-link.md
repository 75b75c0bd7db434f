# The first wave on a narrow link

## The problem

[The rate of probes](a-full-field-link.md) follows a queue, but a queue shows only some 150 ms after its cause. Two outages were left.

- Exact questions with deadlines of 1 s or less sent 10,000 probes in that time, over a link that carries 2,700 a second. On real processes, other callers got 1 to 2% of their answers during a burst of 10 s, and recovered 6 to 8 s after it.
- A divided site took 17 s or more to recover from a restart of its field, in a simulation whose link carries a report of each sensor in 8 s.

A trace of each second showed that both begin with one unbounded wave. In the first, the wave carried terms for bands of no width, and 18,000 pushes followed.
The cap on pushes applied only once a queue had been seen, and not to sensors whose table of widths had yet to be drawn.
In the second, each sensor needed three contacts. Its first band was a guess, and it soon left that. Its acknowledgement then came seconds late, so it kept a band of its own choosing, which was too wide.

## The design

**A window bounds each wave**, to three times what the links have promptly carried in the last second or so. A link that is known to carry so much will clear the wave in a few seconds, whatever its width.
Each prompt reply allows three more probes, so a wide link opens the window within a round trip or two. The counts fade, so lost probes cannot clog it, which was the objection to a window before.
It is never below 2,000 probes, or a sixth of the sensors. Partitions divide that between them, and one plan takes only a third, since three servers may be planning at once.

**A link that has been full is remembered** until the links have carried that least window promptly. Meanwhile the least is an eighth, and small plans keep to the window too. A site whose links were never full pays nothing for this.

The smaller changes are in the tables. The first is the mean of 12 bursts, on the seeds 9000 to 9023 of `go test ./internal/lab/sim/overload -run SearchOfJams`.

| | others' answers during the burst | bytes, as a multiple of the usual |
| --- | --- | --- |
| **all** | 87% | 1.43 |
| without the window | 71% | 1.50 |
| without a cap on pushes until the link has carried a wave | 83% | 1.46 |
| sending a plan that the link cannot carry in time | 86% | 1.49 |

| change | seeds | before | after |
| --- | --- | --- | --- |
| Remembering a full link: seconds until a divided site answers 90% after a restart | the scene of `backlog_test.go` | 16 | 10 |
| A caller with over half of all probes has no small plans: others' answers beside 140 exact questions a second | 105, 117, 128, 140, 157 | 12 to 74% | 81 to 89% |
| A request for a vouch is repeated only for a shorter patience than was last asked: station cost in a squeeze, as a multiple | 2, 26, 34 | 7 to 9 | 2.6 to 3.7 |
| A process stays on a link that is working through a long queue: seconds to recover from a squeeze | 26, 34, 110, 142, 146, 158 | 2 to 5 | 1 to 3 |

The third was a bug. A lease overruled the request's patience, so every look at a round asked again, and 3,700 requests were sent in a second. The fourth matters because each move sent a snapshot of every station into the same queue.
Two more were not measured alone. A request for a vouch waits while the station's frames are from before the last one. And jitter is learned only from changes that are undone: a new process had taken a growing queue for jitter, and then read one of 3 s as none.

## On unseen seeds, and real processes

These are the seeds 9000 to 9047. Their links have room for 1.2 to 1.8 times the usual traffic, and some lose packets, have a bloated buffer or carry only part of the field. Each cell has 18e0d2d6, and then this design.

| cause | runs | others' answers meanwhile | longest recovery, s | station cost, as a multiple |
| --- | --- | --- | --- | --- |
| exact questions about the whole site | 16 | 42%, 83% | 6, 0 | 1.8, 1.4 |
| many small exact questions | 8 | 74%, 89% | 0, 0 | 1.6, 1.3 |
| a squeeze to between 5 and 40% of the usual traffic | 12 | 41%, 43% | 4, 4 | 2.0, 1.6 |
| a restart, beyond the time to read each sensor | 12 | 20%, 22% | 6, 3 | 3.2, 1.9 |

The real case held three times in three with each deadline of 200 ms, 500 ms, 1 s and 2 s. Others got 81 to 90% of their answers during the burst, or 98% with 2 s, and all of them from 5 s after it.
A real divided site of 10,000 sensors on that link answered 95% again 12, 13 and 15 s after a restart of its field, where it had taken 18 and 21 s. Undivided, it took 8 s.

Replays of ten small sites and of full-size `trip` cost the same as before to within 1.5%, and refused as many. Small `day` and `tail` did not change at all.

## Wrong guesses, and what was left out

- **That wider bands prolonged the restart.** The trace was the same with no cap on pushes at all.
- **Holding replies in the field process.** A probed sensor cannot be vouched for until its reply is through, so wide questions would be blind for just as long.
- **Capping the pushes of every wave** made the warm-up of `evening` 3 to 10% dearer. The cap now ends once the links have carried the least window.
- **A window of 1.5 times, once a link has been full,** gave others 92% in place of 87% when a burst came every 8 s. But a stall can make a wide link seem full, and a crowd would then be cut short.
- **Repeating requests for vouches only after the longest recent queue** changed little. In the worst squeezes the gauge hears too few frames to know of one.
- **The simulated link sent every ping**, where a real one drops those that repeat another. That made processes hop more than real ones do, and had put two seeds over the rule.

## What is left

- A burst's first wave still costs others most of their answers for one or two seconds. If only some processes are behind the narrow link, the others open the window for them, and one seed took 4 s to recover.
- A link that has never been full before gets the whole first wave of a restart. The divided scene then takes 13 to 16 s, where the rule allows 13.
- The real restart above also misses the rule, if the link's whole width is counted for reading the sensors, which gives 9 s.
  The link stayed full with only 800 probes a second. Vouches need over half of it, and we suspect that with a short queue each reply takes a packet of its own. A gap between messages is the next thing to try.
- A squeezed link still costs about 1.6 times the usual station cost, in pings and requests for vouches. Stations go on vouching into the queue.
  A real divided site took 4 and 6 s to recover from 12 s at 40 kbit/s. A station that waited for its acknowledgements would bound that, but must tell a queue from a cut, and from a link that is only slow.
