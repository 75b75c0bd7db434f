# Switching off two heuristics

The question was whether `planner/postpone.go` and `planner/slowblockers.go` earn their lines. A rule was to go if it changed neither answers nor cost by 1%, and kept no promise.
Each was switched off by itself, in replays of three servers at 0.3 of full size. Every run was valid, with no bad refusal.

| workload | field cost | without postponing | without slow blockers | refusals | without postponing | without slow blockers |
| --- | --- | --- | --- | --- | --- | --- |
| `tail`, seed 11 | 7,670 | 7,820 | 7,756 | 7,240 | 7,222 | 7,269 |
| `tail`, seed 12 | 6,474 | 6,749 | 6,235 | 14,897 | 14,868 | 14,890 |
| `tail`, seed 13 | 6,138 | 6,033 | 6,187 | 15,049 | 15,021 | 14,923 |
| site 3, with faults | 12,069 | 12,385 | 12,238 | 5,403 | 5,463 | 5,469 |

**Postponing stays.** It saves 1.8% on average, though one seed of four goes the other way.

**Probing slow blockers stays too**, although it earns nothing here on average. Without it, three of the planner's tests fail, in which a sensor that could still reply in time is not probed.
A refusal must first tighten all that it can reach in time, so that is a promise. These workloads seldom have the case.
