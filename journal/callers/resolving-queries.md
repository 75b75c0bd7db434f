# Resolving queries

Every request is resolved before anything else happens. Two loads matter: a stream of thresholds never seen before over
48,000 sensors, and tens of thousands of distinct selectors.

A cache keyed by text alone fails the first: each threshold would scan the sensors and keep its own 192 kB list. So
what a selector matches is cached apart from the text, with the sorted distinct limits of its sensors. The count at
physical limits is then two binary searches.

Two separate caches fail the second, because a cached question keeps its evicted selection alive and uncounted. There is
one least-recently-used list with a budget in bytes, and using a question uses its selection just after. A selection
therefore leaves only after all its questions. A test sends 50,000 selectors through a 1 MB budget and checks that.

`go test -bench Resolve ./internal/model/query`, 48,000 sensors that all have different limits, 32 cores:

| case | time |
| --- | --- |
| text seen before | 82 ns; 211 ns with 32 goroutines on the one lock |
| new threshold | 3.4 µs |
| new selector over 300 sensors | 91 µs |

At 30,000 calls a second the lock is held for under 1% of the time, so a sharded cache was not tried.

## Patterns that ignored the deadline

A hundred alternatives such as `.*-431.*` over 48,000 ids took 4 s in package `regexp`, and nothing could stop it.

| option | verdict |
| --- | --- |
| Keep `regexp`, and look at the clock between values | Not built. It is on time, but refuses that pattern at any ordinary deadline. |
| Look up lists of names | Kept. A request with 200 names takes 6 ms in all. It does nothing for other patterns. |
| Build a DFA from `regexp/syntax`'s program as the values need it | Kept. The hundred alternatives take 22 ms in all. It counts its own steps, so it can pause, and a seeded test compares it with `regexp`. |

The DFA also mended a wrong answer: RE2's `\w` and `\b` know only ASCII, so `\w+` left out `Süd`.

Some patterns are dear even so, and parsing cannot be interrupted, so their size is bounded first. The rest takes turns of
1 ms on a quarter of the cores, and whoever has had the least goes next. Queries with the same new selector used to share one
search. They no longer do, because it would end at the first one's deadline; each looks in the cache whenever it pauses.

Sixteen loops sent new selectors with 200 ms deadlines for 3 s to one server on two cores, with 100,000 silent sensors. Another
caller asked a known or a new fleet-wide question at random. Single runs, on a busy machine:

| the loops send | the other caller: not answered | its slowest reply, ms | the loops' slowest, ms |
| --- | --- | --- | --- |
| nothing | 0 of 87 | 25 | |
| 100 alternatives | 0 of 69 | 69 | 164 |
| 400 alternatives | 0 of 73 | 45 | 157 |
| ten repeats of up to 400 characters | 0 of 57 | 112 | 205 |
| 32 patterns | 0 of 77 | 51 | 159 |
| `id!="x..."`, which is quick to resolve | 15 of 18 | 185 | 188 |

The last row is a miss. Those selectors do get resolved, and then reach the
engine, which lays out each new set of sensors outside any budget. Dropping matchers that exclude nothing would have
passed this test, and not one that excludes a real sensor, so it was not done.

## New selectors over the whole fleet

One must read and write 400 kB of members and read about 1 MB of codes and limits: about 0.2 ms. It took thirty times
that, because the limits were read from the inventory's wide rows and counted in two maps. The catalog now keeps each sensor's
rank among the distinct limits. `go test -bench FleetWide ./internal/model/query`, 100,000 sensors, in ms:

| selector | limits | at first | with look-ups and the DFA | with ranks too, and tighter loops |
| --- | --- | --- | --- | --- |
| `id!="s7"` | 7 kinds | 8.0 | 6.8 | 0.47 |
| a negated list of feeders | 7 kinds | 6.1 | 5.4 | 0.32 |
| a pattern on ids | 7 kinds | 35 | 10 | 1.6 |
| `id!="s7"` | all differ | 42 | 44 | 1.4 |
| a pattern on ids | all differ | 71 | 52 | 2.3 |

## Values that no sensor has

`region="North"` was always a mistake beside `north`, but `region!="North"` took every sensor. Refusing every absent value
would break a script whose list outlives a sensor. So one is refused only if it looks like a value that is there.
