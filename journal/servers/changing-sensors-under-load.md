# Changing sensors under load

**Problem.** A change of inventory refused nothing in the simulation, where work takes no time. On real processes, with `day` on 8 cores, that held for labels.
But raising one sensor's `max` or `latency_ms` refused 500 to 1,100 queries with deadlines of 200 ms, and made the run invalid. Such an edit, like adding a sensor,
makes a new store of evidence, and all servers move to it at once.

Cells are the refusals that followed each change, against about 0.5 a second when calm; the totals for ten changes include those, over 35 s. Each row adds to the one before, unless it says otherwise. Other work on speed landed between the first rows.

| build | copying, ms | refusals |
| --- | --- | --- |
| as it was | | 797, 1,074; 645, 497 |
| after other work on the planner | 20 | 246, 183 |
| copy memory, with all recent samples, in place of exporting and importing each sensor | 20 to 28 | 177, 98; 82, 216. Ten changes: 669 in all |
| keep each round's instant, and ask again for lost probes | 15 to 22 | ten changes: 823 |
| only a collection before the change, with none of the above | 13 to 100 | ten changes: 941 |
| all three | 9 to 28 | ten changes: 229, 142, 76 |
| that, and 50 MB of heap touched beforehand; dropped | | ten changes: 230, 173 |
| **all three, copying on every core** | 6 to 19 | ten changes: 49 and 36; both runs valid |

No step clearly helped alone, which nearly made me revert them all. Making the store brings on a collection, and fresh pages are slow on these virtual machines.
While that stalled a server for 100 ms, it hardly mattered what became of its rounds.

The simulation's test had passed because its question could spare a sensor. In the new one, every query needs a slow probe of its own. Its refusals on three seeds, with one step left out:

| left out | refusals |
| --- | --- |
| nothing | 0, 0, 0 |
| rounds may keep an instant from before the change | 36, 22, 25 |
| a round may begin again in its last third | 5, 4, 1 |
| it goes back to an instant over 200 ms old | 1, 2, 0 |
| probes asked for in the last 25 ms are asked for again | 7, 9, 5 |

I also built holding a peer's requests until this server has the same layout, and asking again for vouches. The test noticed neither, so both went.

**Not built.** Editing the store in place would make a change of limits free, but adding a sensor renumbers the rest. It would leave two mechanisms, and the random trials would reach only the easy one.
The policy still starts afresh at every change but a mark of service, which raises field cost by about 5% while changes come every few seconds.
