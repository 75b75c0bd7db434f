# Resolving queries

Every request is resolved before anything else happens. Two loads matter: a stream of thresholds never seen before over
48,000 sensors, and tens of thousands of distinct selectors.

A cache keyed by text alone fails the first: each threshold would scan the sensors and keep its own 192 kB list. So
what a selector matches is cached apart from the text, with the sorted distinct limits of its sensors. The count at
physical limits is then two binary searches.

Two separate caches fail the second, because a cached question keeps its evicted selection alive and uncounted. There is
one least-recently-used list with a budget in bytes, and using a question uses its selection just after. A selection
therefore leaves only after all its questions. A test sends 50,000 selectors through a 1 MB budget and checks that.

`go test -bench Resolve ./internal/query`, 48,000 sensors that all have different limits, 32 cores:

| case | time |
| --- | --- |
| text seen before | 82 ns; 211 ns with 32 goroutines on the one lock |
| new threshold | 3.4 µs |
| new selector over 300 sensors | 91 µs |

At 30,000 calls a second the lock is held for under 1% of the time, so a sharded cache was not tried.

Patterns are anchored by demanding that the longest match be the whole value. Wrapping the text in `^(?:...)$` would
accept `1)|(2`, and match it unanchored.
