# Where the work on speed stands

These are the targets that were set for it. Each entry that is linked has the gain of each change by itself, and what failed. [What it cost](what-the-work-on-speed-cost.md) compares `day`, `tail` and `trip` with e5d2cb5c.

| on unseen seeds | e5d2cb5c | target | now | |
| --- | --- | --- | --- | --- |
| The onset under robbed servers, in virtual time | valid 1 of 6; 74 to 309 bad refusals | valid 9 of 10; under 50 | valid 10 of 10; 5 to 23 | Met, by [the engine](../servers/where-the-engines-time-goes-at-an-onset.md) and [the callers](../callers/spreading-by-load.md). |
| Recurring queries on four cores | 60,000 valid 0 of 3 | 60,000 valid 3 of 3; answered again 2 s after a stall | 3 of 3; 99% or more in the second second | [Met](../servers/a-gate-that-stays-shut.md). |
| The same, at 120,000 | | valid | 0 of 3; 90 to 95% answered | **Missed.** A query takes 19 µs against a floor of about 6, which fills four cores. |
| One name's recurring counts | half refused | all answered | all answered | Met. |
| Field cost in the onset's second | 66,900 | 45,000 | 43,100, from 36,900 to 47,100 | [Met in the mean](../planning/cost-while-sensors-are-slow.md). Two seeds of these three, and two others, were 1 to 5% over. |
| Field cost while sensors stay slow | 34,500 | 28,000 | 24,500 | Met. |
| New counts at 3,000 a second | valid 0 of 3 | valid | 3 of 3 | [Met](../planning/three-thousand-new-counts.md). |
| Seconds of refusals after a blackout's restart | 2.9 | 2.5 | 1.85 | [Met](../servers/returning-from-a-blackout.md). |
| The brief's test on 20 and on 500 machines | valid on 20 only | valid | valid on both, in one run each | [Met](the-briefs-test-after-the-work-on-speed.md), on servers that were robbed less than before. |
| Five million sensors on nine servers | not valid | valid | not valid | **Missed,** with [no gain that shows](the-briefs-test-after-the-work-on-speed.md#is-five-million-valid-now). |

## The rows in virtual time

We judged 45c052f0 on seeds 111 to 120, which nobody had tuned on. The bad refusals were 6, 23, 7, 5, 16, 13, 21, 5, 5 and 7, and the worst class was 99.70% good. An earlier build, f1ebd061, was valid on all of seeds 101 to 110.
The old column is c2697b42, which is the last engine before the work with the simulation added. It gave the very figures of e5d2cb5c on seeds 21 to 23. On seeds 111 to 113 it had 74, 170 and 153, and answered 69.1% against 71.6% now.

The stops and the prices are unchanged, but [two things in the model did change](replaced-tests-of-the-engine-and-clients.md). The simulated desk now notices its stops as the real one does, which alone took 23 to 25 bad refusals from each of two seeds.
And counted work fell further than real time did. With the index at its old price, three seeds were still valid, with 13 to 35.

The two rows of field cost are means of seeds 111 to 113, with no thefts and free work. **The share answered fell from 72.44 to 72.37%,** by 0.4 and 0.3 of a point on two seeds, and rose by 0.5 on the third. Some answers that only luck could give are no longer bought.

## What was planned and not built

- **Waking a round only for what it awaits.** Looks that found nothing were 1% of the work.
- **A gate that counts rounds.** The collapse came from the desk's lock, and from a gate that took a round's wait for work. Screening is still not bounded by the slice, and takes 5 to 11% of an engine in a flood.
- **Second tries that reuse a barrier.** The run was valid without them.

Three of twelve rules for crowds were deleted. Four of the others are kept on weak evidence.

## Leads

- **The check of offered load** seemed worse on a divided site, in two of its five levels. [The whole check](the-checks-under-pressure-after-the-work-on-speed.md) has since shown no loss.
- **Late replies when CPU is short.** `trip` had a few in 8 of 26 such runs since callers began to cover, and in 1 of 14 before. One run on a host that was very busy had 1,934. A server that is offered twice what it can answer is late a few times in 10,000, where it almost never was. The first is [traced, and covers were not its cause](../bugs/late-replies-when-a-caller-is-short-of-cpu.md). The second is [still open](the-checks-under-pressure-after-the-work-on-speed.md#late-replies-at-over-twice-the-capacity).
- **`trip`** was valid in five runs of six on 16 cores, and e5d2cb5c in four. Neither is valid on 8.
- **Real stopped servers** refuse more than simulated ones, and no such run with two cores for each has been valid.
- **Aged `tail`** had a thirteenth of the bad refusals, and was still not valid. [It is now](../bugs/an-age-overloaded-the-planner.md).
- A coordinator now replies to at most 256 long deadlines in a tick. What that costs a real flood is not measured.
- The Python client does not spread by load.
- Rounds across partitions still make up for late sensors at the old price.
- One failure of `TestWhatEachEditDoesToAnAcknowledgedAlarm` on starved cores was an acknowledgement that was refused for "another hold". It is not traced.
