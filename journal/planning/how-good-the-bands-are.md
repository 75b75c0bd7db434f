# How good the bands are

**The problem.** Pushes for sums are [43% of field cost](prices-that-hear-of-probes.md). Several ideas for better forecasts had failed one by one, and we did not know whether any could succeed.

**The method.** We took each sensor's mean price from a replay, and played its values against `shape` alone. A small neural network then learned to correct each band's centre, slope, width and ramp.
It saw the profile, the price, the limits and a summary of the last 64 samples. It was trained on 45 workloads and judged on 16 others. It was only a measuring tool, and is not in the repository.

**The result.** On ordinary signals the present rule is within a few percent of what the network found. No change to `shape` was kept.

| pushes, at equal mean width | a new model of jumps, with 33 constants fitted | that, with the network |
| --- | --- | --- |
| outside sites 502, 504, 507 and 511 | 0.97 to 1.00 | 0.96 to 1.01 |
| outside sites 501 and 508 | 0.92, 0.99 | 0.71, 0.89 |
| four stories | 0.98 to 1.05 | 0.98 to 1.05 |
| four of our own sites | 0.93 to 0.98 | 0.88 to 0.99 |
| `day`, and the recordings | 0.99, 1.09 | 0.99, 1.16 |
| all 16 | 0.991 | 0.965 |

This is an estimate and no bound. A larger network, or shapes that a promise cannot have today, might do better.

**A wrong measure.** At first we traded width against pushes by a fixed exponent. The search then narrowed all bands by a third, and showed a gain of 12% that was 4% at truly equal width.

## The two faults that it found

- **A value that mostly stands still, and whose last decimal is far finer than its moves.** Every move then counts as a jump, and the band is too narrow to hold one. Sites 501, 508 and 518 have such sensors, and `adaptive` beats us on some of them.
- **A jump that takes three or four samples.** Part of it counts as wander, so the next bands are several times too wide.

These were then tried in the whole system. Figures are field cost in one-server replays at a scale of 0.1.

| change, alone | over 24 workloads | where it shows |
| --- | --- | --- |
| a mostly still signal's resolution is its usual move | 1.000 | site 501 0.95, site 518 0.98, the recordings 1.04 |
| the same, if three quarters of its samples are still | not run | 0.95, 0.98, 1.01 |
| frequent jumps add up like wander | 1.000 | site 501 0.97 |
| the fitted model, with the first row | 0.997 | `clouds` 0.96, site 501 0.94, the recordings 1.05 |
| only its constants for slopes | 1.001 | |
| only its constants for gusts and ramps | 1.003 | |

The second row is the one to take up if real sensors turn out to behave so. We left it because its gain is on one generator's rounding, and its loss is on measured signals.

A longer history was not built. The search was free to lengthen the memory of errors within the 64 samples, and moved it only from 40 to 43.
