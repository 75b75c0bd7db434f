# Where the engines' time goes at an onset

## The problem

When 5% of the sensors turn slow while hosts rob the servers, the brief's test failed on sums with 200 ms. The program `internal/lab/sim/onset` plays that in virtual time, with work at fixed prices.
On seeds 21 to 23 it had 103, 128 and 309 bad refusals, and no run was valid. The one or two home servers were 80 to 99% busy.

Our guess was that rounds are looked at too often, and that a round should be woken only when something that it awaits has changed. **That guess was wrong.**

## The measurement

We sampled the call stack at each unit of counted work, and followed every try of each bad refusal. This is seed 23, in milliseconds of each second, added over the five servers.

| work | counted | real profile, percent of the engines |
| --- | --- | --- |
| Applying the stream, on every server | 651 | 24 |
| Large counts' first reads, past their index | 375 | all first reads: 24 |
| Pricing promises, which yields to queries | 301 | 17 |
| Weighing whether to make up for late sensors: a search for the cheapest cover for each outcome | 200 | 2 |
| Other planning | 190 | 10 |
| Fallbacks and replies, with their blame | 240 | 8 |
| Other first reads | 80 | |
| **Reading what has come, in later looks** | **70** | 6 |
| Inputs, messages, turns and the rest | 220 | |

There were 43,000 looks a second, and three quarters found nothing new. Such a look compares one revision for each awaited part, so all of them together were 1% of the work. Waking rounds by events would have saved no more than that, and we did not build it.
A look was dear only when it planned.

**The floor.** With work at a twenty-fourth of its price, and queries begun however late, the three seeds still had 38, 47 and 72 bad refusals. So less work alone could not meet the target of 50.
Half of those were mins and counts whose home stopped between 124 and 135 ms. It had held a good refusal since its first look, and was about to send it.

## What each change gains

These are bad refusals, each row with those above it. They vary by about a quarter from one build to the next.

| change | seed 21 | seed 23 |
| --- | --- | --- |
| None | 103 | 309 |
| The simulated desk notices its server's stops | 78 | 286 |
| A query is begun however late, and a plan's candidates are ordered once | 52 | 133 |
| A machine that has stalled sends its refusal so far at 85 ms too | 28 | 95 |
| Callers spread by load, counts use their index more, and mins are not refused early | | 14 |
| The rules below, and the savings of field cost | | 13 |

The second row mends the model and not the product. A real server already gave a caller 15 ms more after a stall, and the simulated one saw only the mean wait for a core.
The two changes of the third row were measured only together.

- **Beginning late.** A second try has about 20 ms, and its barrier often passed in the last third of those. It was then refused unread, although the evidence was there. Now a query is given up early only if its question is new, or if the lanes that wait would take longer than it has.
- **Ordering once.** A ladder puts the candidates in the order of their prices, to within an eighth, in four passes. Every need that is weighed is then a search in that. `BenchmarkADozenNeeds` takes 2.9 µs where it took 73. The counted work of weighing fell from 200 to 70.
  A unit of that work is priced at 80 ns and really takes about 3, so this gains far more in the simulation than on a real server.
- **The early refusal.** [Sending it early always](../callers/servers-that-stutter.md) had cost 5% of CPU. Now only a server that has stood still for 10 ms in the last 5 s does so, and only with evidence.
- **Weighing less at the end.** A round weighed again after each third of its time left, so three weighings in ten fell in its last 25 ms. They are now at least that far apart. We did not measure this by itself.

The engines were no less busy afterwards. Looks take what time there is, and covered queries add rounds.

## A divided site

In four partitions, with the queries ending at 36 s, seeds 21 and 22 had 24 and 39 bad refusals. Most had a partition at its limits. Two rules refused about 30 ms sooner than they had to.
A coordinator did not wait in overtime for a partition that was only absent, and a query that had not been begun had no overtime at all. With both mended, and the changes of others in between, the seeds had 5 and 6.

Nine servers that each lose 20 to 50%, with eight partitions, had 59 before that with no slow sensor, and 112 with them. Their engines were a quarter and a half busy.
With these two changes, and callers that keep their tightest refusal, the first run has 21 and is valid. We did not repeat the second.
A partition has three replicas, and two of three such servers are stopped together for a quarter of the time. We take that to be what stands in the way there, but did not trace it.

## The rules for crowds

We removed each in turn from timed replays of `trip`, side by side on a quiet machine of 32 cores. There were three seeds, with CPU time charged at 1.5 and 2.2 times. The drain is the mean of five runs with the Go client, since the sixth was overloaded whatever the rules.
The refusals are those of plain callers in all six.

| rule removed | drain, ms | refusals, thousands | verdict |
| --- | --- | --- | --- |
| None | 316 | 63 | |
| Cleanups wait | 328 | 70 | Deleted. It is one pass over the lanes each 100 ms, so this row is mostly noise. |
| A lane follows its last round | 322 | 65 | Deleted. It also took 5% of an engine in a flood. |
| Parts whose probes are out are skipped | 321 | 59 | Deleted. |
| Long deadlines wait while many probes are out | 321 | 67 | Kept, see below. |
| Short turns and frequent looks | 313 | 54 | Kept, see below. |
| A short deadline's large plan leaves at once | 325 | 63 | Kept, see below. |
| Copies of a question share a lane | 336 | 78 | Kept. |
| Instants keep to the middle of a sample | 337 | 70 | Kept. |
| A min skips sensors that cannot hold it | 338 | 59 | Kept, on weak evidence. |
| Lanes leave a gap between rounds | 338 | 62 | Kept, on weak evidence. |
| Short deadlines go first | 336 | 65 | Kept, and mended. |
| Pricing waits | 333 | 67 | Kept, on weak evidence. |
| All | 351 | 84 | Field cost also rose by 6%. |

**What failed.** We first deleted the first six, and let every query go first once it had under 250 ms left. That is the commit "Delete six rules for crowds that earn nothing". The replays and the onset liked it, and real processes did not.
On seeds 21 to 23 with the Go client, the slowest thousandth of the queries with 200 ms took 169, 157 and 153 ms, where they had taken 135, 138 and 133. One run had 83 bad refusals, where there had been none.
A replay has no queue in the field, and three of those rules are about that queue. We did not find out which of them matters, and brought all three back. The three deletions that stand were not run on real processes by themselves.

**A rule that did harm.** A stop of a busy server looks like a crowd. Short deadlines then went first without end, and queries with 500 ms were never begun. Before callers spread, seed 23 had 72 bad refusals with the rules and 42 without any.
A longer deadline now joins the short ones in its last 150 ms.

## Left

- The last look at an overdue round is as it was. The prototype that always gave a small round one was not needed once weighing was cheap.
- Each home tells every server of its needs for vouches in each sample, which is 81,000 a second and 2% of each engine.
- One weighing in seven finds the widths just as the last did.
- Most bad refusals that remain are sums whose vouches came after about 165 ms, from a link holder that was stopped.
