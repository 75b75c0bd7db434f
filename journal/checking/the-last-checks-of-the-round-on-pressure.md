# The last checks of the round on pressure

We ran new seeds, the earlier rounds' cases, an upgrade from d92c87f0, and the stored data of five releases. The first pass was from 1c03d9d3 on, and the second on the final code, 94aed56b.
No loss was found. Two seeds showed wrong answers, one of an alarm and one of the feed. The machine had a load of 50 to 250, so lateness could not be judged, and **the dear searches fell far short of 2,000 seeds.**

## New seeds

There are 118 seeded searches. All of them at 2,000 seeds would take about 116,000 core-seconds, and the first pass got 23,000.

| commit | first seed | searches that reached 2,000 | seeds in all | of them, of the field's simulation | failed |
| --- | --- | --- | --- | --- | --- |
| 1c03d9d3 | 91,000,000 | 80 | 169,442 | 11,470 | 42 |
| 94aed56b | 92,000,000 | 75 | 154,238 | 9,716 | 41 |

In the field's simulation, the final code had 2,000 each of random faults, lone servers, aged queries and partitions. Its other variants had 25 to 100, after 50 to 600 in the first pass.
Overloads had 12 seeds in each pass, jams 10, and the alert rules 150 and 50. The exhaustive searches were not made deeper.

| failure | first | final | verdict |
| --- | --- | --- | --- |
| A Sparkplug loss that leaves no gap | 15 | 13 | Known. Seed 91000253 is not labelled so, since its true birth came before the subscription. It fails at d92c87f0 too. |
| Refusals just after a birth | 2 | 5 | Known. |
| A fed read that is lost after a stall is repeated late | 2 | 0 | Known. |
| A stop that nothing proves marks a sound rate | 4 | 4 | Known. We traced the first four, of which three fail at d92c87f0. |
| A pause outlasts a noisy spell of Modbus | 1 | 1 | Known. The first fails at d92c87f0. |
| A cut station of on-demand sensors is at its limits 3 s late (1091000333) | 1 | 0 | Its bounds are true, and it looks like the known issue of idle stations. It fails at d92c87f0. |
| The reader differs from its slow twin | 17 | 13 | By their symptoms, the three forms that the test expects on named seeds. In four where the reader proved more, its sample was the true one. |
| A healed site refuses (92000847 in two feeding searches, and 109092008403 across partitions) | 0 | 3 | Needless refusals, not traced. |
| An alarm ends with no cool value since it held | 0 | 1 | A wrong answer, now fixed. |
| A fed sensor keeps an older value | 0 | 1 | [A wrong answer](../bugs/bug-r3-10-newer-fed-value-dropped.md#an-idle-station-learns-of-a-stop-too-late). |

The last two came in the last minutes. Both fail at 1c03d9d3 too.

- `./internal/server/standing -run HoldThatNoDiskHas -seed 92001970 -seeds 1` has two servers, no leader and no disk. One is stopped until 19.8 s, then tells of a hold from 18.7 s, and ends it at 20.025 s. The sensor was last cool at 18.275 s.
  [An older result had ended a newer hold](../bugs/no-inside-a-margin-after-a-crash.md#an-older-result-ended-a-newer-hold). The seed now passes.
- In `./internal/lab/sim/feeding -run PaddedAges -seed 92000382 -seeds 1`, a program pads its ages and gives `margin_ms`. After a stop of 194 ms, a value is still sampled 1.3 s on, although a newer one has come. It is within its heartbeat. It fails at d92c87f0 too.
  [The station learnt of the stop too late](../bugs/bug-r3-10-newer-fed-value-dropped.md#an-idle-station-learns-of-a-stop-too-late). The seed now passes.

## The earlier rounds' cases

Each ran in a network of its own. Where needed, it was given the column `assume` or `--new-value`, and one was pointed at a page's new name.

| commit | run | hold | the rest |
| --- | --- | --- | --- |
| 1c03d9d3 | 430 | 415 | Four are known issues: the paused watch reader, loose refusals, lateness behind a proxy, and after a blackout. Ten have outdated set-ups, and their successors in `known/mended` hold. `overload-outlasts-a-field-restart` fails its control, as at d92c87f0. |
| 94aed56b | 396 | 393 | Three of those known issues. The ten successors hold. Ten cases of stress and 14 other heavy ones were not repeated. |

Some needed a second or third try on quieter cores. Most had failed only their controls, but in the first pass four had failed outright:
`small-birth-stalls-the-station`, `long-ranking-is-lost-in-python`, `silent-partition-uncounts-out-of-service` and `clients-keep-the-wider-groups`. All four depend on deadlines.

**A wrong step.** We added the upgrade steps with a wrapper that then became the real program. That escapes the emulator by which 19 cases fake a clock, so most of them held without being tried. The two that failed showed it. All 19 were run again on the final code without the wrapper.

## The upgrade

A site of d92c87f0 had TLS, a simulated field, and 19 sensors on Modbus, OPC UA, IEC 104, MQTT, a feed and a linked device. Its servers and then its field processes went up one at a time, with edits between. We then stated the facts and raised the level.
The old Go client sent the load, which the audit judged. The old Go and Python clients and the old command asked about the 19, whose values climb steadily. The linked device stayed old, and was restarted at level 2.

| site | runs before the final code | on it | wrong, stale or backward | passed the whole audit |
| --- | --- | --- | --- | --- |
| Three servers, 5,000 sensors | 1 | 2 | 0 | 1, before |
| Five servers, four partitions, 2,000 or 5,000 sensors | 5 | 1 | 0 | 1, before |

The other seven failed the audit by late replies and bad refusals: 10 to 578 were late. We blame the shared cores, since two sites that ran side by side refused in the same seconds. One more was cut off before its audit.
Once the machine was quieter, we ran both sites again at 9637e246, on new seeds and eight cores each. **Both passed the whole audit,** and all of their 77 and 99 checks.

The old command works at level 2, except for `backup`. That exits with 1, and says to upgrade.

## Stored data

Each release ran three servers under TLS with 2,009 sensors or so, and wrote what it could: edits, tokens, a revocation, questions, recorded replies, a breach, a device folder, an export and a backup.
The new program opened the disks, was killed, opened them again, raised the level, and restored the old backup and a new one on empty folders. The old export also filled an empty site.
The old servers were stopped in the first pass, and killed in the second. Every check held in both.

| release | d92c87f0 | 8a76d5be | 2807d74 | bd47c2e | df31a54 |
| --- | --- | --- | --- | --- | --- |
| checks | 105 | 105 | 101 | 91 | 67 |
