# The last seeds of the bug round

We ran new seeds of 197 searches at d8252913, from seed 94,100,000. A rehearsal at 3e7f674c had run about 44,000 from 94,000,000.
No loss was found. **Four kinds of failure can give a wrong answer.** One is fixed at level 1, one was known, and two are open.

**Most searches fell far short of 2,000 seeds.** The machine had a load of 100 to 340, and gave the run only 3,200 core-seconds. Forty searches reached 2,000, and there were about 103,000 seeds in all. Twenty seeds of feeding, or one of an overload, show very little.

## The seeds

| searches | how many | seeds of each |
| --- | --- | --- |
| The field's simulation: partitions, deadbands, when-asked sensors, random faults, late reads | 5 | 440, 233, 219, 215 and 72 |
| The same: aged queries, spreads, healing, lone servers, edits, crowds, pulses, numbers, terse links | 9 | 66, 60, 47, 42, 38, 30, 26, 24 and 16 |
| The same: on demand, second tries, standstills, any stop, centres | 5 | 10, but 4 for centres |
| The same: jumps and linked gaps, and the rest | 6 and 13 | 30, and 6 |
| Custody: moves with no ledger, and parts that are spelled anew | 2 | 2,000 |
| Custody: the rest | 7 | 100 to 420 |
| Standing decisions | 12 and 8 | 165 to 250, and 50 |
| The alert rules | 1 | 6, and 60 after the fix below |
| Changes and the audit trail | 2 | 42 |
| Queries that span partitions | 6 | 42, but 10 for the comparison with a whole site |
| Jumps of live meters, and reads that age | 2 | 682 and 170 |
| The reader and its slow twin | 3 | 8 to 40 |
| Walks of the replicas | 1 | 420 |
| The log | 7 | 10 to 170 |
| Modbus | 14 and 2 | 2,000, and 150 |
| OPC UA | 4 and 2 | 2,000, and 200 |
| The board of a simulated master | 1 | 2,000 |
| Feeding | 3 and 21 | 100, and 20 |
| Overloads, habits, jams and shortfalls | 4 | 5, 1, 1 and 1 |
| DNP3, whose seeds are fixed | 2 and 7 | 2,000, and 4 to 85 |
| Other tests whose seeds are fixed | 17 and 31 | 2,000 or more, and up to 1,584 |

For the last two rows, a copy of the source added a base to each seed. Three of those tests had none on the final code: one had only its rehearsal's, one uses its seed as a time, and one only checks that a seed repeats.

## The failures

| failure | seeds | at b8fdbc17 | verdict |
| --- | --- | --- | --- |
| A returning server ends an alarm | History 94000000 | Fails | A wrong answer, [fixed at level 1](../bugs/a-server-that-missed-an-edit-ended-an-alarm.md). A form with a stuck log is now a known issue. |
| A Modbus unit has two masters for good | 1 of 2,000 (94100177) | No such search | [Open](#two-masters-of-a-unit), and now a known issue. |
| With no ledger, a unit has two readers for under 0.4 s | 2 of 2,000 (94100396, 94101246) | Fails | Open, and now a known issue. Two moves come within a link's delay, and two servers each grant the first claim that they hear. The ledger is the cure, so we tried no other. |
| DNP3 reads 903 for 902.875 | Base 94000003 | Fails | Known. Noise gave the same whole float twice, which is a flicker in step with the requests. |
| A noisy whole number of DNP3 is unknown for a turn or two | 8 of 20 | The two that we tried pass | Known, as [the cost of a fix](../bugs/two-whole-floats-hid-a-fraction.md). |
| Noise near zero has a scaled DNP3 point compared again | 2 of 21, of 20,000 turns each | No reviews | A cost of [the reviews](../bugs/a-verdict-on-a-dnp3-float-was-final.md), and now a known issue. |
| A no inside a margin is doubted | 4 of 231 | Fails | A needless unknown, and now a known issue. In the two that we traced, one server had just restarted and another was then cut off. |
| Holds have two numbers | 11 in 232 seeds | The same 11 | Known, but the test allows only about one in 200 seeds, so its own seeds flatter it. |
| A pause outlasts a noisy spell of Modbus | 94000023, 94100432 | Fails | Known. |
| A linked device's limits stay wide | 97 of 2,000, in the rehearsal | Fails | Now a known issue. In each, a good sample was lost and its session ended. None was ever too narrow. |
| Callers take one server over 85% | 2 of 24 | Fails | Now a known issue. |
| A trial keeps an MQTT value that a message left out | 94100049 | Not tried | Known, as a pulse that looks like a burst. Without a trial, 2,000 seeds pass. |
| A query gets a third interim refusal | 94100028 | Not tried | The API allows three, and the test and a comment still said two. With three, 2,000 seeds pass. We corrected only the comment. |
| The DNP3 driver panics | Bases 94000000 and 94000002 | Not tried | The test's fake gave a refusal no map, which a real reply always has. The fake is mended. |

## Two masters of a unit

In seed 94100177 of `TestUnitNeverHasTwoMastersHoweverItsPartsAreSpelled`, the three parts of a Modbus unit are brought together at a station whose process is down. The ledger forgets a unit that is whole again, and would learn of it anew when that station was granted it.
Before then, one part goes to another process under another host name. Nothing shows any longer that they are one unit, so both processes poll it for good. At b8fdbc17 another host name was enough for that.

**An attempt.** We had `withUnits` keep a unit that is whole until its station has been granted it. The seed then passed, but five cases of `TestSplitUnitHasOneMasterWhereverItsPartsGo` failed, since a grant never has the ledger look at its units again, and so they stayed in it.
The cure for that is to review the units at every grant. That changes how each server applies the log, after the last tester had finished, so we left the bug open.
