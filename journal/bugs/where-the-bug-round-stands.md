# Where the bug round stands

The numbers are those of the list of bugs at e5d2cb5c. [Known issues](../../docs/known-issues.md) has each open symptom, with its test.
The round began with 126 cases. We last ran 113 of them at 5753012b, and 109 held. Three no longer apply, and have successors. The other is bug 13's disks. The 13 that need quiet cores or make a release were not run again.

| bug | state |
| --- | --- |
| 1, moved meters | Fixed, with many more forms that testers found: [parts of a unit](the-parts-of-a-unit-did-not-exclude-each-other.md), [a woken holder](a-woken-holder-polled-beside-its-standby.md), [loans](only-the-lender-knew-of-a-loan.md), most clones and most restores. **Open:** a split under a new spelling of the address. A clone of a running disk, a restore past a process that has been away ever since, and a woken holder's stray that does not stand out [cannot be told](a-process-that-is-cut-off-must-go-on-polling.md), and a second reader agrees. |
| 2, 4 and 5, dates, ages and verdicts | Fixed. **Open, and not tried:** in [one simulated seed](../checking/tests-that-did-not-look.md), a process that had just lost its station read a when-asked meter, and replies gave the reading before. |
| 3, fed values | Fixed. Two old cases no longer apply, since their programs are now refused until they state a margin or `in_order`. Their successors hold. |
| 6 to 11, changes, alarms, alerts, summaries and the trail | Fixed, and so are [a paused lone server](a-lone-server-showed-results-from-before-its-pause.md) and [two askers](an-acknowledgement-lapsed-between-two-askers.md). **Tried and failed:** [a hold can outlast its question](a-hold-outlasted-its-question.md) while there is no leader. |
| 12, misread files | Fixed. **Open:** a DNP3 analog with no `type` can lose its fraction to [a flicker](one-jump-misled-a-dnp3-comparison.md), or to [refusals before its first float](a-busy-outstation-seemed-to-have-no-floats.md). |
| 13, known losses | Fixed, except for two trades with which second readers agree: [disks that take no write](disks-that-take-no-write-are-a-trade.md), and [the last seconds before a power cut](the-last-seconds-before-a-power-cut-are-a-trade.md). **Open:** a jump across the reboot of a machine with no battery clock. |
| 14, the other admitted wrong answers | [Five rows](../checking/five-admitted-rows-on-real-processes.md) and [the rest](../checking/the-other-admitted-rows-on-real-processes.md) were tried on real processes, apart from W39, W40 and W45. |
| 15 to 19, crashes, holes and blind partitions | Fixed. |
| 20, collapse under load | Fixed for the gate, a restarted station and a long wait. [A narrow link](a-narrow-link-stopped-almost-all-answers.md) now answers over 90% down to 80% of its need. **Open:** half of the need, links under about 20 kbit/s, jam 156, and the first second of [a flood under many names](a-flood-under-many-names-harmed-others.md). |
| 21 to 24, and 28 to 30 | Fixed. |
| 25, ages | Fixed, and `tail` is [valid with an age](an-age-overloaded-the-planner.md). About one large count in 1,000 is still refused at a still. |
| 26, lost sensors and report numbers | Fixed for a retired sensor's rate, P15, and report numbers within a partition. [P17 is no wrong answer](../checking/short-cuts-that-prove-more.md). **Open:** report numbers between partitions at level 1, P8 and P14. |
| 27, lateness and loose refusals | Fixed for long labels, a long deadline in a crowd, `spread`, and [decisions about when-asked meters](a-decision-about-when-asked-meters-was-refused.md). **Tried and failed:** [lateness at twice a server's capacity](../checking/the-checks-under-pressure-after-the-work-on-speed.md). **Not reached:** a flood of POSTs, and P12's open bounds. |
| 31, tests that hide bugs | [Most are strict again](../checking/tests-that-did-not-look.md). T12, T14, T15, T17 and T18 were not reached. |
| 32, the manual | Its pages agree. Most of the weakened promises are known issues, and not fixed. It has about 59,500 words, where the release had 56,766. |
| 33, the other admitted rows | Mostly not reached. C1 has [a limit](one-alarm-starved-the-servers.md), and no cure. |

## Fixes that no tester has tried

Each fix of custody and of DNP3 brought new finds, so these deserve a tester first.

- The last cure of narrow links, cc4f1a82, and the count of vouches that followed it.
- A busy DNP3 outstation, and an offline point with no float.
- A lone server's refusal after an edit, 8deafd16, and a bound on lateness that recovers, 1dc62a72.
- The console's loops, its signing out, and groups with very long names.
- A window for long standing results, a long deadline's turn, the flood under many names, saved readings with no battery clock, retired rates, and report numbers at level 1. Those met only a general check of a record, or none.

## Leads

Nobody has shown these on real processes, unless it says so.

**Moves and the field**

- Seen once each: after a server's restart and a pause, a standby pair ended with one station each of a unit. After several restores, a move waited for an old process that was linked.
- Seen once: two processes polled one device for a second or two, during moves one after another on a site that was half upgraded.
- Seen: a DNP3 outstation that is moved in two edits stays unknown for 15 to 19 s, by the documented back-off.
- A restored ledger may still list a pair that has been dissolved. Standbys have been tried only on one machine.
- The cure for two units that were falsely joined is a host name for one. The same edit gives a unit that is truly one two masters.
- The tests of like substations pass without the check for a repeated register in `followRenamed`.
- `link.local` is never cleared if a server leaves the station's machine.
- A DNP3 marker that takes over a second may keep an outstation unread. DNP3 has met only mocks.
- Seeds of the feeding search that show the known loss with no gap: 13100122, 13100150, 13100285, 310043, 310098 and 310213. Seed 310127 shows the known lost read, and so it seems does 73100137, which passed at e5d2cb5c.
- On a narrow link, one station of 1,000 sensors may starve the others. Terse links, leases and memory in a long stall have not been tried under a ration.

**The registry, access and the console**

- `audit --since` misses the entries of a leader whose clock is slow by more than that.
- A stored `--each` question over 150,000 sensors can no longer be edited.
- After a revocation, Browse keeps its catalog behind the dialog. The alarms' table can call a sound sensor silent inside its margin.
- An operator might create `label:assume`, and so change what that heading means for administrators.
- Seen once: during an upgrade, an aged alarm's hold changed its number, which would drop an acknowledgement.
- With five servers, a leader could hear only the lesser of a hold's two numbers.

**Queries, load and healing**

- Seed 1000103500310019 refuses two queries on a healed site, since a station seems silent for 2 s. It passes at 82ab5ffe and fails from cc4f1a82, the last cure of narrow links. That may be only timing, or a process that waits for a lost acknowledgement. It is not traced, and has an expected failure.
- Seen: when two of five divided servers die, the Go client is late with about 3 replies in 1,000. Decoding large refusals takes 45% of its CPU.
- Seen on a noisy host: servers of one core, asked 5,000 new counts a second, answered 40 to 80% after stalls, at two or three times the cost.
- Seen: beside a dead meter, a refused sum names sound on-demand meters as blockers. One refusal on a divided site was a whole sensor too wide.
- Seen: when a lone server loses its distant witness, a local alarm is unknown for about 0.3 s.
- A stale `owedSince` may call a partition lost after two brief hopeless moments that are over 5 s apart, with no query between.
- A link that lets one beat through in each 10 s is never timed as cut.
- A partition that answers from one current holder is still rebuilt after 10 s if the other two lag or are lost, which may cause a brief refusal.
- Links of the field are counted, and not named, when a partition moves.
- Adding standing questions slows to about 25 a second near 5,000.
- `bracket bench` without `--save` does not judge a refusal's reachable part.
- [The work on speed](../checking/where-the-work-on-speed-stands.md#leads) has left leads of its own.

**Not yet measured on quiet cores**

These are 60,000 queries a second with credentials, `--each` at full size, and the return of a large server now that its copy comes in smaller parts.
