# Working a shift

**Problem.** Standing questions, the record, patches and the board were built and had tests, but nobody had used them as an operator would,
on a full site, with a server gone. Their cost in CPU had been measured only on a machine too busy for a valid run.

## What using them found

| what was done | what happened | cause and mend |
| --- | --- | --- |
| The README's query, as soon as `up` was ready | refused for 1 s, after 49,000 probes | Servers meet 50,000 sensors a second. `up` now waits for that, which takes it from 2.5 s to 4.7 s. |
| The same | the reason was `unreachable`, and the count 0 | A reply 250 ms late counted as silence. The reason now follows the count. |
| Commands, with one server paused | one in three took 3 s, and a change then failed | A paused server takes connections, and a change cannot be sent twice. The client first asks all servers for `/healthz`. |
| A change just after the registry's leader was paused | `unknown_outcome` after 3.4 s | The same between servers. The leader is pinged first. |
| The repair list of one feeder | 8 healthy meters were "too slow" | Their station's sample began near the instant. They are now explained as probed. |
| Twelve cards on a wall | the last six were cut or off the screen | Text is now sized to the cards. |
| `sum(load) by (feeder) > 16500` | a feeder's yes looked like any answer, on the board and in `history` | Both now count and name the groups that are yes. |
| A full board, over plain HTTP | a card said that its server was lost | It had queued behind a browser's six connections. The page now waits its turn before it starts the clock. |
| Waking a paused server | it logged all 3,994 stations as lost | It judges nobody until it has caught up. |
| 256 saved forms of inventories, patches and exports | no number was misread. Bare carriage returns, a row of units, tags in capitals and named months were refused | All are read now. |
| Editing one sensor's limit under load | 500 to 1,100 refusals | See [its own entry](../servers/changing-sensors-under-load.md). |

For the reason, I weighed keeping `unreachable` for a sensor that has been silent for over a deadline. That is more useful in the first 5 s of a cut, but leaves a reply
that contradicts itself. For the repair list, a new value of `why` would have been plainer, but the released schema lists them all.

Left as found: `history`, `costs` and `refusals` wait 1 s for a server that is away. A wall whose server dies shows links to the others, and does not follow one.
`--changes-only` printed one line for a steady decision through a kill, but 28 of about 45 for a count, whose interval keeps shifting. An accent that is saved apart from its letter counts as an edit of that label, although queries match both.

## Times

Three runs on a quiet machine of 8 cores under `bracket up`, in ms. Those with a server away are from the last run only. "Away" is from 1.5 s after a kill or a pause.

| | 300 sensors | 48,000 |
| --- | --- | --- |
| a new standing question, until all servers show it | 114 to 126 | 41 to 142 |
| another server takes it over after a kill; a pause. It held throughout | 634 to 903; 502 | 613; 472 |
| patch, by HTTP; by the command | 117 to 278; 195 to 357 | 410 to 733; 481 to 692 |
| patch with a server away | 125 to 290 | 451 to 681 |
| patch 70 ms after a kill of the leader; of a follower | 208; 516 | 534; 539 |
| the same after a pause | 732; 432 | 1,331; 735 |
| a difference of sums, first; later by HTTP, the command or Python | 139 to 157; 94 to 216 | 602 to 687; 9 to 339 |
| a count outside a range | 152 to 228; 33 to 160 | 160 to 186; 115 to 192 |
| `by` two labels (39 and 3,994 groups) | 208 to 239; 114 to 195 | 273 to 309; 190 to 287 |
| those three by the command, with a server away | 147 to 250 | 217 to 407 |
| a reply by its id; `history`, `costs` or `refusals`; those with a server away | 2 to 5; 27 to 71; 1,040 | 2 to 10; the same |
| in Chromium, on a busy machine: a card's first answer; the repair list; the Sensors view | 451; 709; 166 | 522; 942; 364 |
| its server is paused: the value is withdrawn; links to the others appear | 1,300; 3,600 | 1,800; 3,600 |
| `estimate` of an hour, and of 208 s from 14 million readings | 6,000 | 40,000 |

My first script killed the leader and patched at once, and got `unknown_outcome`. That was true: `up` kills 50 ms after it is asked, which was in the middle of the change.

## CPU

`day` for 70 s at `c940166`, seeds 41 to 43, on two machines of 8 cores, in turn. All 18 runs were valid. The 1,000 standing questions were drawn from the workload's own queries,
134 of them distinct, and each was asked once a second. Cells are the busiest server's cores.

| machine, seed | no record | record | and standing questions |
| --- | --- | --- | --- |
| A, 41 | 0.903 | 0.957 | 1.024 |
| A, 42 | 0.917 | 0.868 | 0.887 |
| A, 43 | 0.900 | 0.931 | 0.899 |
| B, 41 | 0.934 | 0.997 | 0.981 |
| B, 42 | 0.903 | 0.965 | 0.993 |
| B, 43 | 0.951 | 0.834 | 0.920 |
| mean | 0.918 | 0.925 | 0.951 |

Which server is busiest moves with the hash of the addresses, by more than the effect. The worst pairs are 7% and 13% up. Field cost rose by under 1% with the standing questions.
