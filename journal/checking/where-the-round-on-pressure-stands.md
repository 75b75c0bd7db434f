# Where the round on pressure stands

This is the state after the round's third part. The first closed the known wrong answers of d92c87f0, the second built most of the work on pressure, and the third tried it on real machines.

## The wrong answers

Every row that had a fix to try now has one, with a test. [The known issues](../../docs/known-issues.md#wrong-answers-and-lost-data) have what remains.

| check | result |
| --- | --- |
| New seeds of false limits, breaches and jumps | 2,000, 2,500 and 2,600 passed. After the last fix of the ledger, 300, 500 and 750 more did. |
| New seeds of feeding | 2,000 were given to each of 21 searches, of which the edits and jumps take a tenth and a third. They found two bugs, now fixed. Ten seeds fail by the Sparkplug loss that leaves no gap, and three by refusals after a birth. |
| New seeds of standing decisions and alerts | 2,000 of each. Six alert histories passed only after their judge was changed. [A second reader](second-reading-of-replaced-tests.md) found that fair, made the judge stricter, and ran 300. |
| Independent tests | [The first](testing-the-closed-kinds.md) found three wrong answers, and [the second](testing-crowds-alarms-and-outlets.md) two in the new margins of alarms. |
| The earlier rounds' cases, without those of stress, at 4a0678b1 | 379 of 391 hold. Of the others, four are known issues, and eight fail their controls at d92c87f0 too. |
| The 19 cases of stress | 18 hold. `small-questions-pass-a-budget` was already outdated, and its successor holds. |

Those cases needed two upgrade steps: the column `assume` where they have credentials, and `--new-value` in six. One, `sample-in-hand-is-too-slow`, failed its control on a busy machine and held when run again.
Running them all was worth it. `cut-last-cell-moves-a-meter` showed that [a check had been deleted](../operating/stating-facts.md) which no test in the project missed, since its tests had gone with it.

Two narrow losses were still listed after that, and both proved real: [a breach at level 1](../bugs/two-releases-part-their-ledgers.md), and [a hold that the log could not take](../bugs/no-inside-a-margin-after-a-crash.md).
They were fixed before any more work on speed. [A third independent test](testing-healing-ages-and-the-shortcut.md) then found no loss and no untrue reply. It did not force the ledger's entries to cross.

## What the second part did to ordinary sites

These alternated with d92c87f0 on 32 quiet cores, three times each, at cf0c92ca. Every run was valid, and the host took under half a core-second from each pair.

| | `day`, seed 8402, 50 s: d92c87f0 | now | `trip`, seed 8401, 45 s: d92c87f0 | now |
| --- | --- | --- | --- | --- |
| field cost | 6,969 to 7,024 | 6,891 to 6,929 | 47,072 to 47,428 | 42,452 to 42,570 |
| field kB/s | 84 to 85 | 83 | 841 to 846 | 750 to 761 |
| bad refusals | 0 | 0 | 27 to 40 | 0 to 3 |
| p99, ms | 118 to 123 | 119 to 121 | 246 to 259 | 190 to 198 |
| the warm-up's cost, thousands | 971 to 988 | 839 to 840 | 1,659 to 1,667 | 1,573 to 1,577 |
| a server's memory, MB | 317 to 320 | 359 to 373 | 401 to 417 | 419 to 453 |

Sites 8301 to 8306 were replayed at a tenth of their size, at e3f0140e. Calm, they cost 0.96 to 1.01 of d92c87f0's. With faults they cost 0.86 to 1.00, with a mean of 0.96. The share answered moved by at most 0.04 points.
Small `failover` cost 1.33 on the one seed tried. We took that for a regression, but it was [an old overshoot](../planning/prices-after-a-blackout.md) that a change of timing had set off.

A million sensors had five servers and 30,000 queries a second for 45 s, on seed 8501, and one server was killed at 37 s. All six runs were valid.
An [earlier build](../servers/one-pulse-for-many-nodes.md) had been valid once in three, on a host that took more of its time.

| | d92c87f0 | 7cf8b808 |
| --- | --- | --- |
| field cost | 47,713 to 48,136 | 51,537 to 51,743 |
| field kB/s | 739 to 748 | 835 to 862 |
| refusals, nearly all in the cold start | 1,255 to 2,299 | 92 to 2,939 |
| p99, ms | 148 to 154 | 140 to 152 |
| cores of the four survivors | 11.4 to 11.8 | 10.9 to 11.5 |
| seconds that the cores waited for their host | 31 to 181 | 33 to 252 |

That rise of 8% was [traced and cured](../planning/the-second-wave-of-a-cold-start.md) in the third part.

## What the third part did to ordinary sites

These were measured in the same way, at 6a29d1df. The host again took under half a core-second. This seed of `trip` is heavier than the last.

| | `day`, seed 9402: d92c87f0 | now | `trip`, seed 9401: d92c87f0 | now |
| --- | --- | --- | --- | --- |
| valid | 3 of 3 | 3 of 3 | 0 of 3 | **2 of 3** |
| field cost | 7,129 to 7,198 | 6,980 to 7,044 | 70,454 to 72,443 | 62,711 to 63,731 |
| field kB/s | 86 to 88 | 84 | 1,574 to 1,612 | 1,404 to 1,429 |
| bad refusals; worst class | 0 | 0 | 159 to 185; 93.7% | 1 to 21; 98.7% |
| p99, ms | 114 | 112 to 114 | 306 to 328 | 230 to 267 |
| cores in all servers | 1.86 to 1.90 | 1.75 to 1.85 | 2.97 to 3.14 | 2.28 to 2.51 |

At 20ef6187 that `trip` was valid three times in three, with 5 to 9 bad refusals. So was a million sensors with a server killed (seed 9403, 42 s), while the cores waited 8 to 38 s for their host.
The million cost 48,692 to 48,806 a second, and its four survivors used 8.4 to 8.9 cores. d92c87f0 was not run beside those.

Two independent tests found two small wrong answers, both [fixed](testing-summaries-dnp3-and-the-upgrade.md), and [then none](testing-the-loops-stills-and-spreads.md). Neither had a narrow link.

[The round's targets](the-targets-of-the-round-on-pressure.md) has the state at its end, and what to take up next.
