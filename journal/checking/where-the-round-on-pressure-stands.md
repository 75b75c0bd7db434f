# Where the round on pressure stands

This is the state after the round's second part. The first closed the known wrong answers of d92c87f0, and the second built most of the work on pressure.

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

## What to take up next

- **A million sensors on five servers** saves no CPU, and costs 8% more than at d92c87f0. That rise is not traced: small `day` in four or ten partitions is 1 to 2% cheaper in replay.
- **Five million** is [near, but not valid](nine-servers-under-pressure.md). Ten million has not been run.
- **`bracket hosts run`** now agrees its own start and logs its faults, but has run on one machine only. Rehearse it on 20 before 1,000.
- **Lateness.** `late-in-a-flood` still fails, and `late-in-a-cold-start` holds about half the time. `market` is not valid for [plain callers](../callers/late-plain-callers.md), and [stalls](../servers/servers-that-stall.md) of 40 ms were valid in one run of two.
- **The divided curve of counts** needs a run on quiet cores since [its last change](../planning/thresholds-that-never-recur.md). Admission still has a few prices that are not measured.
- **A full field link** is still jammed by exact questions with deadlines of 1 s. A divided site takes 20 to 25 s to recover from a restart of its field, where the rule allows 13.
- **[Older instants](../planning/older-instants.md)** miss their targets of cost, and can cost more under faults. The scene that bounds their cost is pinned to one seed, since four of eight miss it. They also delay the sign of a sensor's silence, which promise 5 does not allow for.
- **The cost of faults** in the field has not been worked on, beyond a blackout's and a cold start's.
- **An unfinished check of an on-demand sensor's limit** gives a refusal with open bounds, which the checker calls bad. `bench` and `replay` cannot judge when-asked sensors.
- `spread` is not built, and the console shows neither healing's moves nor its hold.
