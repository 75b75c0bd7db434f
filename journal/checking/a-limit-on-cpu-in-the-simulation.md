# A limit on CPU in the simulation

## The problem

Every overload had been found on real processes, where no two runs agree and a busy machine spoils most. The simulation could not show one, since its work took no time.
`--cpu-time` charges the real CPU time of a node's turn, but it cannot be repeated, gives each node a core of its own, and leaves out all the work in front of the engine.

## What was built

Work is counted, and each count has a price (`chaos/processor.go`). The planner already counted the sensors that it reads, in order to pause, and the replica counted what it applies.
The simulation adds prices for inputs, messages, replies, requests and new texts. A server's goroutines then take their turns on a few cores, first come first served, as Go's do.
The engine's stopwatch and the desk's lag are read from that. No decision can read the prices.

A flood at full size is 40,000 queries a second about 48,000 sensors, which would take minutes to judge. So the search plays 5,000 sensors on cores that are 20 times slower.
That has a second use: a design that holds only at today's speed fails there. One overload takes 1 to 7 s to play.

## It fails on the old design

The change applied to d92c87f0 with its paths mended and one field added by hand. There, four of the first six floods fail, and so do all six curves. The same ones fail at 4bac3aca.
These are new counts at d92c87f0, on one server of two cores. Each cell has the flood's answers a second, and the others' share.

| partitions | 200 offered | 400 | 800 | 2,000 | 4,000 |
| --- | --- | --- | --- | --- | --- |
| 1 | 200; 100% | 400; 100% | 616; 100% | 73; 73% | 0; 84% |
| 4 | 58; 50% | 344; 86% | 18; 89% | 0; 88% | 0; 91% |

The real server's curves have the same shape. The simulated ones fall further, since the simulated streams then lacked the real ones' shedding of a backlog. So their late replies say little about that release.

The stalls, the stolen time and the restarts of the field all passed, on the old design too. The rule asks only that the site recovers from those, and this small site does.

## What it leaves out

- Work has its effects as it begins, and is paid for afterwards. So a long turn's replies leave a few milliseconds too early.
- There is no collector of garbage, no TLS and no plain HTTP. Encoding for the field is charged to the node that sends it.
- The prices are from two profiles, and are rough. The ratios between rates are what it can show, and not the rates.
- Narrow links have [their own search](../field/a-full-field-link.md).
