# Where the round on correctness stands

The numbers are those of the list of bugs at 8a76d5be. "Fixed" means that the listed cases, or their successors, hold. Other forms that are still open are in docs/known-issues.md.

| bugs | state |
| --- | --- |
| 1, 6, 9, 20, 22 to 24, 28 to 30, 37, 38 | Fixed. |
| 2 to 5, 7, 8, 10 to 17, 19, 26, 27, 31 | Fixed, but other forms are open. |
| 18 | Open: `old-disks-repeat-report-numbers`. |
| 21 | Open. Its three deleted cases are back in known/. |
| 25 | A cure for `overload-outlasts-a-field-restart` is in, but that case also held on 8a76d5be here, so it proves nothing. |
| 32 | Open: `each-server-spends-the-whole-budget` and `small-questions-pass-a-budget`. |
| 33 | Open: `report-numbers-fall-after-a-move`. The desk still has two rules of its own for `no_quorum`. |
| 34 | Open: `first-read-on-demand-is-too-slow`, and most of the older known issues. |
| 36 | Open: `paused-server-breaks-its-own-stations-rates`. |
| 35, 40 | Not begun, apart from the known issues page. |
| 39, 41 | Partly done. |

No whole bug has been shown to be unfixable. A second reader agreed that these forms have the same bytes as a sound site:

- 4: the first name in a list, a list with no names, a quality that is always 0, payloads that repeat, and a bridge's copy within a heartbeat.
- 5: a swallowed scan, and a value that froze before its first read.
- 11: a first delay, and a cached birth.
- 12: a repeat that hides in jitter, and an RTU that serves no group.

That reader did not accept the arguments for a loss with no gap (11), an age that drops sharply (10), or a made-up refusal, replies under another unit's number and a full line (12). Those have fixes left to try.

## Cases whose set-up is outdated

| case | why | what its successor changes |
| --- | --- | --- |
| `quicker-datagram-reorders-values` | A missing `margin_ms` is now a doubt. | It gives `margin_ms: 0`. |
| `fractional-period-passes-an-old-sample` | `166.667` is refused as ambiguous. | It writes `166.6667`. |
| `broken-rate-is-forgotten`, `later-read-undoes-a-waiting-query` | Whole numbers on demand are wider. | The meter gives hundredths. |
| `idle-station-refuses` | Its sensors share one register. | Each has its own. |
| `state-outgrows-snapshot` | A patch's limit follows the site's size. | It sends each patch in four parts. |
| `repair-first-names-the-wrong-station` | Two of its stations share registers. | It has none yet. |

All the successors hold. None has been checked by a second reader.

## What the fixes cost

`bracket bench` ran `day` and `tail` (seed 77031, 60 s) on 16 cores each, three times for each commit in turn. All twelve runs were valid, with nothing wrong or late, and no bad refusal.

| | `day`, 8a76d5be | `day`, ca7be969 | `tail`, 8a76d5be | `tail`, ca7be969 |
| --- | --- | --- | --- | --- |
| field cost a second | 7,180 to 7,214 | 7,201 to 7,214 | 22,668 to 22,927 | 22,976 to 23,299 |
| answered | 99.8 to 99.9% | 99.8 to 99.9% | 85.7 to 85.8% | 85.7 to 85.9% |
| p99 | 116 to 118 ms | 119 to 124 ms | 971 ms | 971 to 972 ms |

## Leads

Suspected wrong answers come first.

- The search of false limits failed 3 of 2,000 new seeds. In 5101007 and 5100398, a second try's sum leaves out a reading outside the limits. In 5101178, a healed site refuses. None is traced.
- The search of alert rules failed 12 of 210 new histories before the last change to the rules: 2047, 2067, 2113, 2141, 2156, 2218, 2236, 2245, 2246, 2248, 2266 and 2268. So do 1002 and 1022.
- `doubt-tells-only-the-higher-excursion`, `slow-scrape-fires-an-ended-alert-again`, `short-heartbeat-blinds-its-neighbour` and `second-program-blinds-a-fed-sensor` came with this round's fixes. Those fixes stay, since the bugs that they cured were worse.
- The feeding searches failed 11 of 10,000 runs, and also `LateChangesStayTrueBeside` seed 7700068 and `Padded` seed 1100088. Most look like the loss that leaves no gap. None is traced.
- The checker of recorded replies still flags two ages as too low, and refusals on divided sites that name no blocker.
- A restore or an edit that returns to a broken `max_rate` trusts it again. `backup --allow-stale` takes the quickest copy. `GET /v1/questions` passes no barrier.
- By reading: a good `load_quality` hides a bad `quality` beside it, and a bridge's second copy after a silence is believed if its payload differs.
- The replay of `failover` costs 4.5% more than at 8a76d5be, for an untraced cause.
- By reading: old and new servers rank logs differently after a rollback, and their witnesses can tie. The scope of an expired token can block an edit.
- A station that wakes to only a spare server never proves its stop, so a backlog is not dated back.
- One `GET /v1/questions/NAME` had no `parts` under heavy load, and did not repeat.
- The C device's check of a revoked station was not looked at. The hub never forgets a device. A scoped operator can use up the 64 label columns.
- Clients do not clear the time since a server was first not ready, so a later election reconnects them at once.

## Not yet tested

- These open bugs have no test that is expected to fail: a cut file with no stamp, wrong clocks in a recovery, readings lost on full disks, last readings and jumps across a restart of all servers,
  a revoked token at a cut server, two lost servers of five, hung disks, very large uploads, and the lasting overload.
- The tester of the connectors' fixes ran almost nothing of bugs 10 to 12, 17, 27, 28 and 38, or of OPC UA. They need another.
- Two tests became weaker. The cluster's forked worlds propose their unconfirmed changes by `ProposeUnasked`, which is not an operator's path. `TestEditsFromBeforeTheHistoryCountAsEverything` now passes for any change.
- The fixes that followed the testers' finds have had no tester of their own.
