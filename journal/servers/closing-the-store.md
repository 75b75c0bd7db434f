# Closing the store

## The problem

Other packages indexed the arrays of `evidence.Store` about 180 times, so nobody could change its layout alone. Its caches stayed right only because each writer remembered `redraw`, `summarize` or a list of groups to summarize later. And `Node` mixed its hot path with 880 lines about breaches and traces.

## What was done

- **Reads** go through inlined accessors, such as `Sensor(i)`, beside the views and columns that were there. A rewrite guided by types made the change.
- **Writes** to a sensor's evidence or health go through `Store.write`. It refreshes the sketch, the lag and the sample group's summary at once, so the list for later is gone.
- `TestStoreIsClosed` checks both by types. Its first run found two writes to a station from `prospect`.
- **The tag `invariants`** works out the caches anew at each tick, and checks that a changed sensor has a new revision. Three planted bugs each fail in the first seed. It found nothing stale, before the change or after it.
- **`node/keeper`** has the breaches and traces, and sees its node only through an interface.

## How we know that nothing changed

Replays of `day`, `tail` and `tail` in four partitions, at a twentieth of the size, printed the same output and trace. So did 40 chaos seeds of ten kinds.

These are medians in ms, with both builds taking turns on the same cores of a busy machine. Runs differ by about 10%.

| benchmark | before | after |
| --- | --- | --- |
| frames with vouches | 31.3 | 30.3 |
| frames with reports | 54.8 | 53.2 |
| a storm of breaches | 2,723 | 2,653 |
| a new count | 0.29 | 0.25 |
| a new sum | 2.42 | 2.18 |
| a new sum with probes | 7.57 | 7.68 |
| a new max | 2.53 | 2.55 |

## Wrong guesses

- I expected the closure to be free. `write` is too large to inline, and vouches became 5 to 10% slower. Skipping the rate's arithmetic for a sensor that has none repaid that, but only for such sensors, which are all that the benchmark has. One with a rate should still pay about 10 ns a vouch, which was not measured.
- One planted bug still fitted the text, and no longer compiled. Only running it showed that.

## What is still open

- The accessors return pointers. Someone can reorder, pad or divide the arrays alone, but taking a field out of `Sensor` still means changing its readers.
- Revisions and the caches of probes are still refreshed by hand. Which revision is due depends on the whole frame. The tag checks both, but revisions only by station. It does not check the list of trouble.
- `Field` still exports its `Cursors` and `Processes`, and `prospect` and `gateway` write to a `Process`.
- When a sample group's slowest lag falls, the group is searched for the next. A frame that lowered them all, slowest first, would take quadratic time.
