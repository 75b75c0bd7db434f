# Where the round on correctness stands

The numbers are those of the list of bugs at 8a76d5be. "Fixed" means that the listed cases, or their successors, hold. Other forms that are still open are in docs/known-issues.md.

| bugs | state |
| --- | --- |
| 1, 6, 9, 20, 22 to 24, 28 to 30, 37, 38 | Fixed. |
| 2 to 5, 7, 8, 10 to 17, 19, 26, 27, 31 | Fixed, but other forms are open. |
| 18 | Open: `old-disks-repeat-report-numbers`. |
| 21 | Open. Its three deleted cases are back in known/. |
| 25 | Open: `TestKnownBugOverloadOutlastsARestartOfTheField`. Three cures failed. |
| 32 | Fixed. A restart of all the servers still refills a budget. |
| 33 | Open: `report-numbers-fall-after-a-move`, `idle-station-not-counted` and, now and then, `dividing-uncounts-a-dead-meter`. |
| 34 | Open: `first-read-on-demand-is-too-slow`, `edit-refuses-its-neighbours`, and many of the older known issues. |
| 36 | Its three cases hold, but other forms are open. |
| 35, 39 to 41 | Partly done. |

No whole bug has been shown to be unfixable. A second reader agreed that these forms have the same bytes as a sound site:

- 4: the first name in a list for a lone source, a list with no names, payloads that repeat, and a bridge's copy within a heartbeat.
- 5: a gateway with no sign of life, values that are polled less often than their heartbeat, and a value that froze before its first read.
- 7: a file with no stamp that is cut between rows, and `1.255` in the first release's columns.
- 11: a first delay, a cached birth, and the loss of a birth alone.
- 17: a key of the feed under two stations.
- 18, 19 and 21: old disks that reach nobody, two logs that no majority holds, and disks that take no write.

That reader rejected the arguments for these, so each has a fix left to try:

| wrong answer | what to try |
| --- | --- |
| `lost-birth-leaves-no-gap` | Ask for a birth after a break in a node's pace, or another node's gap. |
| `first-list-is-partial` | Treat two sources of one entry as twins. |
| `quality-that-was-always-zero` | Share what is learnt among a broker's topics. Doubt a value of 0 with a quality of 0. |
| `older-value-replaces-a-padded-one` | Give an interval that holds every value which may be the newest. |
| two names of a broker with TLS | Connect to both with one spare client id. |
| a file that is cut inside its last value | Require a final line break. |
| `stray-reply-within-the-noise` | Read twice, and bound both. |
| `two-clocks-stand-still` | Ask each station that a reply uses for its time. |
| a rebuild that is taken for a rehearsal | Stop unless it was declared one. |
| `old-disks-repeat-report-numbers` | Let the epoch's lead shrink. |
| `full-restart-denies-a-narrowed-reading` | Store last readings. No argument was offered, and nothing was tried. |

## Cases whose set-up is outdated

| case | why | what its successor changes |
| --- | --- | --- |
| `quicker-datagram-reorders-values` | A missing `margin_ms` is now a doubt. | It gives `margin_ms: 0`. |
| `fractional-period-passes-an-old-sample` | `166.667` is refused as ambiguous. | It writes `166.6667`. |
| `broken-rate-is-forgotten`, `later-read-undoes-a-waiting-query` | Whole numbers on demand are wider. | The meter gives hundredths. |
| `idle-station-refuses` | Its sensors share one register. | Each has its own. |
| `state-outgrows-snapshot` | A patch's limit follows the site's size. | It sends each patch in four parts. |
| `repair-first-names-the-wrong-station` | Two of its stations share registers. | It has none yet. |
| `small-questions-pass-a-budget` | It counts exact rows as narrow bands. | It counts probes, and allows 80 pushes. |

All the successors hold. A second reader has checked only the last.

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

## Leads

Suspected wrong answers come first.

- An on-demand reading outside the limits is not widened by its rate, so the live value lay about 0.2 outside 12 recorded replies.
- `sample_age_ms` was about 30 ms too low in three recorded replies on a divided site.
- A short stop of the clock after a fed sensor's last sample may leave its interval too narrow.
- A station that wakes to only a spare server never proves its stop, so a backlog is not dated back.
- An edit that returns to a broken `max_rate` trusts it again, as the manual says. Remembering it would need a new level.
- The brokers' searches fail 6 runs on seeds 7310000 to 7310399, and `ConformingNodesWithCoarse` fails 8830145. Those that were traced are losses with no gap.
- By reading: old and new servers rank logs differently after a rollback, and their witnesses can tie.
- Needless refusals: `HaveOldStamps` seed 2201482 and `Padded` seed 8840110. A steady Sparkplug metric seems to keep an old lateness.
- The Modbus driver makes four requests for a first read on demand, where the manual says two.
- An RTU with 12 groups that its gateway slowly refuses costs its neighbour half its answers. So does a slow refusal of group 16, for short deadlines. Many dead units may fill a line, since a rest is at most a minute.
- With `GOMEMLIMIT=256MiB`, a site of 100,000 sensors runs, but empty servers refuse its backup. A paused server adds 1 s to each whole file that is applied.
- On a very busy machine, five runs of random restarts each had one round that was not ready within 25 s. It did not repeat. The limit of 20 s for a hung write spans several syncs, so it may fail a disk that is only slow.
- `tail -seed 6113 --plain` and `trip` are valid in replays. Their bad refusals under `bracket bench` have not been traced.
  On 16 cores each, for 100 s, neither was valid in three runs of 35baba72. At 8a76d5be, only one run of `tail` was. Four of the six pairs were starved of CPU, so this does not show or rule out a regression.
  The bad refusals of `tail` gather at 42 to 45 s, with nothing probed even in 5 s. Those of `trip` gather at 32 s.
- `member remove` sometimes takes 5 to 11 s.
- With only a balancer's address, clients give some `no_server` refusals for 5 s after a server pauses. Python refuses a request of 7 MB, where it should raise an error.
- A pause that a station shares with one server of several may still mark a sound rate. `ClockStopsJustBeforeASample` marks a sound sensor in seed 2065, alone among its first 4,200. That is not traced.
- The replay of `failover` costs 4.5% more than at 8a76d5be, for an untraced cause.
- One `GET /v1/questions/NAME` had no `parts` under heavy load, and did not repeat.

## Not yet tested

- These open bugs have no test that is expected to fail: two names of a broker with TLS, a bridge's third copy, the last IEC 104 forms, a full server's crash at a founding,
  the record's gap after a snapshot, a refilled budget, slow alert rules, and several of the refusals.
- The simulations still excuse a raced query's `no_server`, and demand answers only once faults have healed. The feeders' simulation does not demand a reply.
- Budgets have not been tried across mixed releases. No tester has tried the fixes for the regressions in IEC 104, Modbus, OPC UA and unheard sensors.
