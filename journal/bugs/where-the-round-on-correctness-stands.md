# Where the round on correctness stands

[Another entry](every-bug-of-the-round.md) lists every bug with its state. The numbers are those of the list at 8a76d5be.

No whole bug has been shown to be unfixable. A second reader agreed that these forms have the same bytes as a sound site:

- 4: the first name in a list for a lone source, a list with no names, payloads that repeat, a bridge's copy within a heartbeat, and a lone quality of 0.
- 5: a gateway with no sign of life, values that are polled less often than their heartbeat, and a value that froze before its first read.
- 7: a file with no stamp that is cut between rows, and `1.255` in the first release's columns.
- 11: a first delay, a cached birth, and the loss of a birth alone.
- 17: a key of the feed under two stations.
- 18, 19 and 21: old disks that reach nobody, two logs that no majority holds, and disks that take no write.

That reader rejected the arguments for the forms below. This is what has become of each:

| wrong answer | what was done | what is left to try |
| --- | --- | --- |
| `lost-birth-leaves-no-gap` | A break in a node's pace, or another node's gap, brings a birth. The case gives neither sign. | A device's second birth as a sign. |
| `first-list-is-partial` | Fixed. A lone source is the agreed form above. | |
| `quality-that-was-always-zero` | Fixed. | |
| `older-value-replaces-a-padded-one` | Fixed for a steady padding. Doubting every fall blinded sound programs. | An interval that holds every value which may be the newest. |
| two names of a broker with TLS | Fixed for one IP address. A roll call across addresses caused a wrong answer, and was undone. | |
| a file that is cut inside its last value | [Not changed](bug-r3-07-misread-files.md), since the standard allows such a file. | Refusing every file with no last line break. A second reader holds that sparing them is a choice, and no proof. |
| `stray-reply-within-the-noise` | Fixed once a stray has stood out. Bounding both replies refused sound, noisy meters on quick lines. | |
| `two-clocks-stand-still` | [Four attempts failed](bug-r3-21-more-than-one-witness.md). | |
| a rebuild that is taken for a rehearsal | Fixed. An undeclared rehearsal can now stop a site that 8a76d5be would have kept running. | |
| `old-disks-repeat-report-numbers` | Fixed for a lead of 4 s to 37 hours. A cure for longer ones made `version` fall, and was undone. | |
| `full-restart-denies-a-narrowed-reading` | Fixed, also for a lost partition and a large move. An attempt for a rebuild failed. | |
| an OPC UA node that freezes as its server moves | Fixed once the freeze has been seen. | Keeping each node's last stamp. |
| an RTU that has shown no other master | Not changed. | Sending every such RTU the read of no object. |
| a limit whose check is unpaid | Refusing turned away sound sites, and was undone. | Paying for checks between queries. |

## Cases whose set-up is outdated

| case | why | what its successor changes |
| --- | --- | --- |
| `quicker-datagram-reorders-values` | A missing `margin_ms` is now a doubt. | It gives `margin_ms: 0`. |
| `fractional-period-passes-an-old-sample` | `166.667` is refused as ambiguous. | It writes `166.6667`. |
| `broken-rate-is-forgotten`, `later-read-undoes-a-waiting-query` | Whole numbers on demand are wider. | The meter gives hundredths. |
| `idle-station-refuses` | Its sensors share one register. | Each has its own. |
| `state-outgrows-snapshot` | A patch's limit follows the site's size. | It sends each patch in four parts. |
| `repair-first-names-the-wrong-station` | Two of its stations share registers. | Each has its own. |
| `small-questions-pass-a-budget` | It counts exact rows as narrow bands. | It counts probes, and allows 80 pushes. |
| `excursion-erased-by-a-later-read` | A live value outside its limits is now widened by its rate. | It waits for that wider bound. |
| `slow-link-hides-a-backlog` | Its two rows read one topic, and are now twins. | Each has its own topic. |

The successors are in known/mended, but for the second, which is a test of `sheet`. They hold, and [a second reader](../checking/replaced-tests-checked.md) found those nine as strict.

## The final checks

The last two fixes were 0a24ca87 and 79d8ae05. Each check names the code that it ran on.

**A record of clients, on 79d8ae05.** A tester's own checker judged 48 runs of a minute under faults, on four quiet cores each. Of 804,779 requests, none was answered wrongly and nothing was lost.
Three replies were late by under 50 ms, and 11 more while the checker stalled. Of 59,229 refusals that could be judged, 36 were needless. Another 1,453 broke lesser promises, mostly by report numbers that fell or sensors that were counted late.
It does not cover tokens, MQTT, OPC UA, IEC 104, backups, or faults of disks and clocks.
The same seeds on b4e15f20 had 14 replies flagged as wrong. Six led to [a fix](bug-r3-new-read-outlasts-its-period.md). Of the other eight, in seed 929, the one that was seen looked like the checker's mistake.

**The older cases, on 0a24ca87.** Of 410, 393 held on a very busy machine. Nine are outdated, as above, and four fail as known issues. `overload-outlasts-a-field-restart` fails its control.
`long-ranking-is-lost-in-python` failed, and `replace-that-fails-part-way` and `replaced-machine-boots-again` did not start. The same three did so in an earlier run, and then held on a quieter machine.

**Releases.** On 79d8ae05, a site went from 8a76d5be and back under load, and all 90,114 replies passed the audit. That release's Go and Python clients and its C library worked with b4e15f20.
The disks, backups, exports and device folders of 8a76d5be, 2807d74, bd47c2e and df31a54 opened whole.

**Workloads, on 79d8ae05.** The six outside workloads, at a tenth of their size, are all valid in replay. None costs 1% more than at 8a76d5be.

**Two cores.** `make test` passed in 45 minutes on a fresh clone of daa9e84c.

## What the fixes cost

`bracket bench` ran `day` and `tail` (seed 77031, 60 s) on 16 cores each, three times for each commit in turn. All twelve runs were valid, with nothing wrong or late, and no bad refusal.

| | `day`, 8a76d5be | `day`, ca7be969 | `tail`, 8a76d5be | `tail`, ca7be969 |
| --- | --- | --- | --- | --- |
| field cost a second | 7,180 to 7,214 | 7,201 to 7,214 | 22,668 to 22,927 | 22,976 to 23,299 |
| answered | 99.8 to 99.9% | 99.8 to 99.9% | 85.7 to 85.8% | 85.7 to 85.9% |
| p99 | 116 to 118 ms | 119 to 124 ms | 971 ms | 971 to 972 ms |

A later comparison was made in the same way, with seed 88142. All twelve runs were valid, and none was starved of CPU.

| | `day`, 8a76d5be | `day`, 638e14d7 | `tail`, 8a76d5be | `tail`, 638e14d7 |
| --- | --- | --- | --- | --- |
| field cost a second | 7,261 to 7,293 | 7,236 to 7,284 | 21,460 to 22,024 | 21,807 to 22,404 |

A third used seed 99253. All twelve runs were valid, and none was starved.

| | `day`, 8a76d5be | `day`, 52e198c1 | `tail`, 8a76d5be | `tail`, 52e198c1 |
| --- | --- | --- | --- | --- |
| field cost a second | 6,964 to 6,980 | 6,966 to 6,993 | 21,428 to 21,864 | 21,293 to 21,798 |
| answered | 100% | 100% | 71.0 to 71.1% | 71.0 to 71.1% |
| p99 | 116 to 119 ms | 118 to 128 ms | 971 ms | 971 ms |

The last used seed 110364. All twelve runs were valid. The third run of 8a76d5be lost 638 core-seconds to its host, and gave its worst figures. The third of 27275b35 lost 22.

| | `day`, 8a76d5be | `day`, 27275b35 | `tail`, 8a76d5be | `tail`, 27275b35 |
| --- | --- | --- | --- | --- |
| field cost a second | 7,352 to 7,419 | 7,334 to 7,369 | 22,488 to 23,247 | 22,700 to 22,921 |
| answered | 100% | 100% | 74.2 to 74.4% | 74.3 to 74.4% |
| p99 | 110, 111 and 132 ms | 111, 115 and 119 ms | 971 to 977 ms | 971 ms |

A whole minute of `trip` (seed 6113, 16 cores) was never valid. It had 40, 48 and 826 bad refusals at 8a76d5be, and 128, 461 and 479 at daa9e84c. No reply was late.
The manual's figures for the running cluster and a lost centre were taken again on daa9e84c. Bracket's field cost on its nine sites was within 3% of the tables, with and without faults, so those were left. Its other figures were not taken again.

## The searches

Each search ran with `-seeds 5000`, from 44000000, on b4e15f20. The variants of the main search run a fraction of that. False limits, breaches, jumps, generations and the sensor link were then brought up to about 5,000 real seeds, on 79d8ae05.
[One entry](bug-r3-39-seeds-of-the-final-searches.md) has most of the failures, and [another](bug-r3-new-shown-breach-is-missed.md) has five suspected wrong answers. The search of the alert rules was not run.

These are not traced, and have no expected failure:

- The sensor link's seeds 44012382, 44012899 and 45100180, and the main search's 5544004510, each refuse a query on a healed site.
- In seed 44004584 of `TestChaosWithWitnesses`, two servers stay in recovery, and neither says what to do.

## Leads

Suspected wrong answers come first.

- On a divided site with servers of two releases, moving a dead station's sensor and narrowing its limits gave 0 to 350 for a reading of 597.
- By reading: a local link that drops just as a round moves may still skip a lone server's second check of its clock. An OPC UA server's new name and address lose what a namespace index meant.
- Listeners of one broker with different mount points may be taken for one.
- An on-demand value outside its limits is widened by 5 s of its rate at once. Widening by the read's real age would be tighter.
- Freeing the disks after 48,000 marks gave some `no_quorum` refusals. A nearly full simulated site answered under 5% for 25 s after it was divided.
- A Modbus value with a heartbeat that often falls to 0 loses up to 41% of its answers. A retained topic with occasional gaps loses up to 36%.
- After an unbounded stop of its clock, a server can date both an old hold and its no too late. `cleared_age_seconds` vanished after restarts with one server away.
- The case of a Mosquitto bridge's third copy failed once in 14 runs, perhaps because two runs shared ports.
- One run of `trip` in seven had 387 late replies after [the change of scheduling](bug-r3-34-looks-starve-other-queries.md), with no sign of a starved machine.
- A broker that is paused during a roll call costs its neighbour about 3 s. One dropped interrogation blinds an RTU that ignores group 16 for about 30 s.
- An edit that returns to a broken `max_rate` trusts it again, as the manual says. Remembering it would need a new level.
- An RTU with 12 groups that its gateway slowly refuses costs its neighbour half its answers. So does a slow refusal of group 16, for short deadlines. Many dead units may fill a line, since a rest is at most a minute.
- A paused server adds 1 s to each whole file that is applied.
- On a very busy machine, five runs of random restarts each had one round that was not ready within 25 s. It did not repeat.
- A pause that a station shares with one server of several may still mark a sound rate.
- The replay of `failover` costs 4.5% more than at 8a76d5be, for an untraced cause.

## Not yet tested

- These open bugs have no test that is expected to fail: a check of a limit that outlasts half the deadline, last readings in a move between servers that are cut off, a reading that cannot be stored and is not named, and several of the refusals.
- No fix was tried for the first of those, for `loose-refusals`, or for the bugs that the last searches found.
- The simulations still excuse a raced query's `no_server`, and demand answers only once faults have healed. The feeders' simulation does not demand a reply.
- No tester has tried the cure for the overload under a lasting load, or the lone server's second check of its clock on real processes.
