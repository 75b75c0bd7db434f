# Generated values without memory

**Problem.** The built-in grid must drift for as long as `bracket up` runs, and a checker in another process must know the same
values. A stored series of 100,000 sensors grows by 0.8 MB a second.

| option | why not, or why |
| --- | --- |
| Store two minutes and loop them | The seam breaks declared rates, and a policy could learn the loop. Not built. |
| A random walk with one generator for each sensor | Constant memory, but the checker must replay every sensor from zero to look at one instant. Not built. |
| A hash of seed and sample number, summed over six time scales | Any sample in constant time, with no state. Chosen. |

Each scale is a straight line between random points, four times as far apart and twice as high as in the one before, so the sum spreads
like a random walk for about a thousand samples and then stays bounded. The lines' slopes bound the change between two
samples, and that bound is what the grid declares as `max_rate`. A test checks it a year into the series.

With this, a timing wheel and the production sensor and station code, one simulated second of 100,000 signals took 50 ms of CPU
and 40 allocations (`go test -bench . ./internal/lab/sim`).

**A wrong guess.** The `selectors` workload was first sized by counting the possible label pairs. Counting the written file gave
34,759 distinct selectors, then 46,138, and only the third setting gave 50,970.
