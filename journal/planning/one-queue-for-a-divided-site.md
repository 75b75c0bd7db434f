# One queue for a divided site

This replaces the pacer of wide rounds, and [the window](bounding-a-callers-rounds.md).

## The problem

The desk's gate keeps a flood's answers level, but on a divided site the other callers still lost 2 to 9% of theirs. A cold start with many partitions on few cores could last for as long as it was watched.
The pacer and the window each had their own unit (long steps, and sensors), their own exemptions, and a delay before they applied.

## What was built

**A queue in measured time** (`span/queue.go`, `held.go`). Each report tells what its round has taken. A server may have as much work unread as its partitions have read in the last 30 ms, plus 20 ms.
That is always in force, so nothing has to tell a crowd from a flood. A round counts only the work that would be ahead of it under fair sharing between owners, names and rounds.
Held queries open with short deadlines first. One is shed unbegun if its round could not be read in time, or if half its deadline has gone and most of those behind it have more left.

**Short slices** (`planner/allowance.go`). A planner's slice was as long as "the server's other work" since its last, up to 8 ms. For a partition that includes all the other partitions' slices, so they all grew to 8 ms.
Their slices must now fit together in 2 ms of the cores.

**One allowance for large rounds.** Their share of the cores falls from all to an eighth as the wait for a core grows from 1.5 to 3 ms. Work whose turn is sooner may overdraw further, which orders it across the partitions.

**Offers on request.** A large group made offers in every report, if few of its sensors were unsettled. That was 30% of the rounds' time in a flood of counts, few of which needed them. In one pair of runs on a busy machine, the answers rose from 974 to 1,235 a second.

## On 32 quiet cores

Three runs of each, in turn. "Before" is ed857d6b, which has the gate. A lone server has two cores and 100,000 sensors in four partitions. Each level is a new server, with 13 s of flood. No reply was late or untrue.

| new counts offered a second | answered, before | now | others answered, before | now |
| --- | --- | --- | --- | --- |
| 2,150 | 784, 777, 799 | 1,123, 747, 1,087 | 97.8 to 99.2% | 99.2 to 100% |
| 4,300 | 699, 794, 773 | 975, 841, 923 | 98.2 to 98.5% | 99.4 to 100% |
| 10,750 | 683, 798, 653 | 929, 732, 961 | 97.8 to 98.5% | 99.1 to 100% |
| 21,500 | 630, 717, 623 | 868, 794, 733 | 96.7 to 98.3% | 99.5 to 100% |

**The targets for counts are not met.** The medians keep 85%, 85% and 73% of the first level, against 90%, 90% and 75%. Runs of one level differ by more than that.
Nor is the best rate the 2,150 that was once measured for d92c87f0, which was not run here. About two fifths of the server's time goes on the field: each new threshold changes sensors' promises, and their marks must be chosen, coded and sent.
That load did not fall with the rate of answers. It is the next thing to mend, in the policy.

New sums were answered at up to 267 to 282 a second, against 239 to 284 before, with the others at 100%. The highest level was 500, which is under twice that, so this does not draw their curve. The simulation does: 111, 107 and 106 at 2, 5 and 10 times.

| one core, 20,000 sensors, 2,000 counts a second | others answered | the flood's answers a second |
| --- | --- | --- |
| before, twelve runs | 90.8 to 97.4% | 1,482 to 1,832 |
| now, but with the allowance never cut | 93.7, 96.3, 95.0% | 1,674 to 1,824 |
| now, but cut from 3 ms on | 97.6, 99.1, 98.0% | 1,530 to 1,612 |
| **now**, six runs | 99.4, 99.8, 100, 99.1, 98.9, 99.8% | 1,420 to 1,507 |

So the flood pays an eighth of its answers for the others' last 5%. On a busy machine the others got 98.5 to 99.6%, and the flood about 1,000. Those that are lost are sums of 200 ms that must probe most of their sensors.
After the merge, three more runs on a busy machine gave 99.4%, 98.3% and 100%. A trace showed why some are lost: a Go process that never idles reads its sockets only every 10 to 40 ms.

## Cold starts

Three servers shared four quiet cores, with 400,000 sensors in 16 partitions and 2,200 queries a second. The first second was answered at 67 to 78% before, and 84 to 93% now. From the next on, both answered 99% or more.
So **the overload that never ended did not show there, even before**. It needs fewer or slower cores. The simulation has those. It gives the seconds' worth of answers that were lost in the first 11 s:

| servers, cores each, partitions | before | the queue, and an allowance that is never cut | and slices of 1 ms | and the allowance cut | and slices of 0.3 ms |
| --- | --- | --- | --- | --- | --- |
| 3, 1, 16 | 5.7 | 5.9 | 4.2 | 4.5 | 3.7 |
| 3, 2, 16 | 5.3 | 4.4 | 3.7 | 3.7 | 3.3 |
| 3, 1, 4 | 7.2 | 6.9 | 4.6 | 4.5 | 4.0 |
| 1, 2, 16 | 8.6 | 8.2 | 7.9 | 7.6 | 7.3 |

The slices gain nearly all of it. I believe that is because the policy gets a turn after each slice, and only its prices end a cold start. On the tree that this was merged into, the first and third rows fell from 5.7 to 2.9, and from 6.3 to 3.5.
No site of a million sensors was run, and that was the pacer's case.

Replays in four partitions cost the same within their noise: `day` 2,441 and 2,446, `adhoc` 11,636 and 11,685, and `tail` 7,822 and 7,975. An undivided site has no allowance, and its planner is unchanged.

## What failed, and wrong guesses

- **An allowance in proportion to the lag** hardly applied. Large rounds are only a third of what a flood costs, so their share must fall steeply.
- **Newest first** suited a flood with no gate before it. Oldest first works off a crowd in order, and lets a round's evidence come while it waits. It gained nothing measurable in a flood.
- **Shedding at half the deadline** lost a sixth of a crowd that could all be answered.
- **Popping each task that the allowance refused** took 4% of the core, since every tick did it again. They are now dropped together.
- **Cold starts of real processes on a busy machine** could not rank anything. One build took 3, 8 and 16 s.
- **Removing the limit of half the cores on busy partitions** (`server/overtime.go`) showed no gain, so it stays.

## What stays

The lanes' spacing stays, in both the planner and the coordinator. It merges a recurring question's queries while nothing is overloaded, when the queue holds nothing. I did not measure its removal.
An undivided site's rounds are bounded by the gate and ordered by the planner's agenda. So are queries that lie in one partition, but the gate sees only its own server's cores.
