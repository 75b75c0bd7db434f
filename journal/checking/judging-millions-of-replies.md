# Judging millions of replies

**Problem.** A reply is true if one instant of its window fits. With 4,000 stations on different phases the truth of a
large count changes about every millisecond, so a 100 ms window holds about 100 candidates. The `adhoc` workload has 2,655
distinct query texts, most of them counts over 12,000 or 48,000 sensors at a limit of their own, and the largest run has
3,600,000 replies over 1,000,000 sensors.

**Options.** The first two were rejected by arithmetic, and not built.

| option | work on the largest run |
| --- | --- |
| Recompute the aggregate for each reply and instant | over 100,000 counts × up to 480,000 sensors, for the first instant alone |
| Build the whole true series of each distinct text | thousands of limits × up to 480,000 sensors × 120 samples |
| Sweep each set of sensors through time once, and test every open reply as the truth changes | each sample once for each set, times a logarithm |

**Choice.** The sweep. Counts keep a Fenwick tree over all the limits that were asked, so a new limit costs no pass over the
sensors. Sums recompute a path through a tree instead of adding differences, so rounding does not pile up and the tolerance
can stay at 2e-13 of the magnitude. The sweep jumps ahead whenever no reply is open, and each 10 s stretch is a job of its own.

`BenchmarkJudge` (3,600,000 replies, 1,000,000 sensors, 5,000 limits, every reply wrong so that every window is searched
to its end) took 5.9 s on 32 cores that other work was also using. A test compares the sweep with a search of every
millisecond over every sensor.

**Readings of the rule that had to be chosen.**

- The yardstick of a min or max depends on the instant. A refusal is good if it is good at an instant at which it is also true.
- Queries that a server fault excuses are left out of a class, rather than counted as good. That is the stricter choice.
- `version` is checked on refusals too, as the promise of order covers them. Only `no_quorum`, and `overloaded` with no version, are free.
- A sensor count alone would miss a server that keeps a dead sensor at its last value, which is often still true. So once a
  cut sensor must be unreachable, the reply has to contain the interval with that sensor at its limits.
