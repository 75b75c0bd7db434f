# Testing healing, ages and the shortcut

Someone who wrote none of these changes tried them on unchanged programs, from c563f193 to f11c4c56. No confirmed reading was lost, and no reply was untrue. The machine was busy, so lateness was not judged.

## The method

Real servers and stations ran under faults and edits, with 100 to 300 Modbus, fed and linked sensors. A checker that is not the product's compared each reply with the devices' own record of their reads.
It gained windows with an age, when-asked sensors, long faults, narrow links and upgrades. It also checks promise 4 by values: a reply must allow some reading no older than one that was already shown.

It caught 200 of 200 planted instants from before their window, and 200 of 200 when-asked readings kept past their period. It caught 164 of 200 zeroed `instant_age_ms`, and 85 of 100 old sums that were not widened.

## What held

The 21 runs judged 366,715 replies. Of those, 48,446 were about an instant from before the query was sent.

| trial | what was done |
| --- | --- |
| Healing at random, 7 runs | One or two servers of five were away for 10 to 65 s: paused, killed, back on old or empty disks, cut off both ways or one way, or cut off with a field process. Their histories show 26 rebuilds. |
| Healing by script, 8 times | A reading was shown, and its station and two servers were lost at once. Four times the limits were also narrowed during the loss. The reading stayed in every bound. Twice a hold outlasted its leader: nothing was rebuilt until it ended. |
| Ages, stills and when-asked sensors | Sites were divided and not, with fresh queries beside the aged, dead sensors, edits, and stations that restarted or had a twin. |
| Margins, 138 holds | Most were followed at once by a kill of one, most or all servers, a wipe, a pause or an edit. No server said `no`. With every disk put back, all 10 became `unknown`; 4bac3aca said `no` 4 times in 4. |
| Upgrades from d92c87f0, 4 runs | Servers and stations went up, back and up again in any order, with limits edited and broken meanwhile. Then the level was raised. Two sites were divided. |
| The shortcut, 139,000 requests | They were pipelined, cut at random bytes, chunked, padded and mixed with other routes, with TLS and without. Over a third were shed. Every reply fitted its request, and a revoked token failed on all its 18 open connections. |
| A flood, and field links of 4 kB a second | Most queries were refused, and the refusals were true. |

## What was seen

**An age delays the sign of silence.** A server learns that a sensor is silent by asking, and an aged query may ask nothing. One sensor with a period of 100 ms died, or its station was paused, three times each:

| `max_age_ms` | the last answer came after | it was unreachable after |
| --- | --- | --- |
| none | 0 to 0.3 s | 5.3 to 5.7 s |
| 2,000 | 0.3 to 1.7 s | 5.4 to 5.8 s |
| 60,000 | 0.8 to 2.6 s | 5.3 to 6.7 s |

Each answer is true at its instant, and asking would undo the saving. But promise 5 says "at once", so the manual now tells of it. After the first three aged runs, the checker counted silence from the instant.
In one of those, a server answered so 130 ms after it had shown the sensor silent. The site was divided, so the likely cause is that another replica answered; that was not traced.

These err wide, or only mislead:

- A sensor with bad readings was named in `out_of_range` after its limits were narrowed, though it had never left them. A server of d92c87f0 did so too.
- On the narrow links, healthy stations were called unreachable, one of them for 13 s.
- In six runs, 115 refusals named no blocker. Most were in the runs that overloaded their cores.

Two replies that the checker called untrue were its own mistakes. Each time the device had served a read that was not the sample: a repeat after a jump, and one by a station that had not yet heard of a move.

## A second reading of the margins' check

`TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults` now allows `unknown` inside a margin at its end, in every seed. That is fair: in 300 seeds it was needed for 23 alarms, each with a restart or a value past the limit since it was last cool. It still forbids every wrong `no`.
But no kept test then wanted `no` after cuts and pauses. A planted bug, which doubts after any gap of 1.5 s in the results, passed it and the test of restarts. `TestOneFaultAtATimeLeavesNoDoubtInsideTheMargin` is new, and catches that.

No test of the package fails if a holder cuts a result that is already agreed. That bug could only give `unknown`.

## Not tried

- Promise 3 by itself, since the checker cannot see an acknowledgement. It saw only what some reply had shown.
- Stopped clocks, full disks, centres, changes of members during healing, and a server's return after ten minutes.
- Large sites, an upgrade with credentials, HTTP/2, watches, DNP3, and when-asked sensors other than Modbus.
- Entries that cross at level 1 were left to chance in the upgrades, and not forced.
