# Where the round on correctness stands

The numbers are those of the list of bugs at 8a76d5be. "Fixed" means that the listed cases, or their successors, hold. Other forms that are still open are in docs/known-issues.md.

| bugs | state |
| --- | --- |
| 1, 6, 9, 20, 22 to 24, 28 to 30, 37, 38 | Fixed. |
| 2 to 5, 7, 8, 10 to 19, 26, 27, 31 | Fixed, but other forms are open. |
| 21 | Open. Its three deleted cases are back in known/. |
| 25 | Mostly fixed in simulation. A heavier form is open: `TestKnownBugOverloadOutlastsARestartOfTheField`. |
| 32 | Fixed. A restart of all the servers still refills a budget. |
| 33 | Open: `report-numbers-fall-after-a-move`, `idle-station-not-counted` and, now and then, `dividing-uncounts-a-dead-meter`. |
| 34 | Its four cases hold, and site 7335 and `tail -seed 6113 --plain` are mended. `edit-refuses-its-neighbours` and many of the older known issues are open. |
| 36 | Its three cases hold, but other forms are open. |
| 40 | [Each disagreement is settled](bug-r3-40-pages-disagree.md). |
| 35, 39, 41 | Partly done. |

No whole bug has been shown to be unfixable. A second reader agreed that these forms have the same bytes as a sound site:

- 4: the first name in a list for a lone source, a list with no names, payloads that repeat, and a bridge's copy within a heartbeat.
- 5: a gateway with no sign of life, values that are polled less often than their heartbeat, and a value that froze before its first read.
- 7: a file with no stamp that is cut between rows, and `1.255` in the first release's columns.
- 11: a first delay, a cached birth, and the loss of a birth alone.
- 17: a key of the feed under two stations.
- 18, 19 and 21: old disks that reach nobody, two logs that no majority holds, and disks that take no write.

That reader rejected the arguments for the forms below. This is what has become of each:

| wrong answer | what was done | what is left to try |
| --- | --- | --- |
| `lost-birth-leaves-no-gap` | A break in a node's pace, or another node's gap, brings a birth. The case gives neither sign. | A node whose pace is not yet learnt. |
| `first-list-is-partial` | Fixed. A lone source is the agreed form above. | |
| `quality-that-was-always-zero` | Fixed. | A value that is not 0, at a broker with no other quality. |
| `older-value-replaces-a-padded-one` | Fixed for a steady padding. Doubting every fall blinded sound programs. | An interval that holds every value which may be the newest. |
| two names of a broker with TLS | Fixed for one IP address. | A roll call across addresses. |
| a file that is cut inside its last value | [Not changed](bug-r3-07-misread-files.md), since the standard allows such a file. | A second reader's verdict on that. |
| `stray-reply-within-the-noise` | Fixed once a stray has stood out. Bounding both replies refused sound, noisy meters on quick lines. | |
| `two-clocks-stand-still` | [Three attempts failed](bug-r3-21-more-than-one-witness.md). | Asking only the stations that a reply uses. |
| a rebuild that is taken for a rehearsal | Fixed. An undeclared rehearsal can now stop a site that 8a76d5be would have kept running. | |
| `old-disks-repeat-report-numbers` | Fixed for a lead of 9 minutes to 37 hours. | Other leads. |
| `full-restart-denies-a-narrowed-reading` | Fixed. | A rebuild, a lost partition and a large move. |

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

The successors are in known/mended, but for the second, which is a test of `sheet`. They hold, and [a second reader](replaced-tests-checked.md) found those nine as strict.
All 410 older cases were run on f69443de. That showed one regression, `two-periods-in-a-sum`, which is [mended](bug-r3-new-markers-delay-a-sample.md).
On 8d3e8900, 395 hold. Eight of those needed a second run, after a clash of ports or a failed control. Eight are outdated, as above, and five fail as known issues.
`proxy-without-readyz` lacked nginx, and `overload-outlasts-a-field-restart` failed its control.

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

## The searches

| search | new seeds | failures |
| --- | --- | --- |
| Disks and clocks | 4,000 | None. |
| Brokers, nine tests | 2,000 each | 12 losses with no gap, 2 refusals just after a birth, and `SoundNodes` 9800733, which is not traced. |
| Fed values, six tests | 2,000 each | `ExactAges` 9400053, which is the known restart after a stopped clock. |
| False limits | About 1,730 | 9401119, which is fixed. 9410633 seems to be the judge's mistake, and the judge is unchanged. |

## Leads

Suspected wrong answers come first.

- One `explain` missed a rising on-demand value outside its limits by 0.02. That was before such values were widened, and has not been tried since.
- That widening allows for 5 s of the rate at once, so a reading of 800 with a rate of 400 gives about 2,900. Widening by the read's real age would be tighter.
- By reading: a full disk marks at most 10,000 breaches, and skips the rest.
- After two rebuilds, a newer backup no longer revokes a token that an older one restored. Two servers that still run 8a76d5be can undo a rollback.
- After an unbounded stop of its clock, a server can date both an old hold and its no too late. `cleared_age_seconds` vanished after restarts with one server away.
- The case of a Mosquitto bridge's third copy failed once in 14 runs, perhaps because two runs shared ports.
- One run of `trip` in seven had 387 late replies after [the change of scheduling](bug-r3-34-looks-starve-other-queries.md), with no sign of a starved machine.
- A stored reading outside the limits briefly became unbounded again while other sensors were edited.
- Seed 8810012 of the healed linked site is traced. Having an idle station show its clock's stop at once cures it, but a planted bug then needs a test of its own.
- A broker that is paused during a roll call costs its neighbour about 3 s. One dropped interrogation blinds an RTU that ignores group 16 for about 30 s.
- An edit that returns to a broken `max_rate` trusts it again, as the manual says. Remembering it would need a new level.
- An RTU with 12 groups that its gateway slowly refuses costs its neighbour half its answers. So does a slow refusal of group 16, for short deadlines. Many dead units may fill a line, since a rest is at most a minute.
- A paused server adds 1 s to each whole file that is applied.
- On a very busy machine, five runs of random restarts each had one round that was not ready within 25 s. It did not repeat.
- A pause that a station shares with one server of several may still mark a sound rate.
- The replay of `failover` costs 4.5% more than at 8a76d5be, for an untraced cause.

## Not yet tested

- These open bugs have no test that is expected to fail: limits that a small budget leaves unchecked, a number that gets the reports of `bdSeq`, RTUs that reply out of order, and several of the refusals.
- The simulations still excuse a raced query's `no_server`, and demand answers only once faults have healed. The feeders' simulation does not demand a reply.
- No tester has tried the cure for the overload, the change of scheduling, the new alert rules, the record's gaps, or the cures for the last testers' finds in the checks of limits, Modbus, MQTT and the feed.
- No tester has run the C library, or the device folders of OPC UA, IEC 104 and MQTT across releases.
