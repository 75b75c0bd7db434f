# A gateway's slow refusal counted as its device's answer

**Found by** the tester of the field's edge.

**How it showed.** One device died, and a sound one on the same gateway was seldom read. The gateway told of each timeout by Modbus exception 4, or by a negative confirmation in IEC 104.

**Cause.** Only silence earned a rest. A Modbus block was even asked for in halves, each with its own timeout.

**Fix.** A refusal that may be the gateway's is a failure, so its part rests in proportion to the time that it held the line. In IEC 104 that is any refusal.
In Modbus it is a slow exception 4 that follows another request with no reply. The halves of such a block wait for the next turn.

**Tests.** `TestRTUThatItsGatewaySlowlyRefusesTakesLittleOfTheLine` had 150 samples in 600 s, and `TestDeadUnitBehindException4TakesLittleOfTheLine` had rounds of 14 s.

**Cost.** Such a device returns up to a minute after its repair, as a silent one does.

| what failed | why |
| --- | --- |
| Count the first slow exception 4 | A live unit with two such addresses lost 30 rounds of 600. It now loses one (`TestAddressThatIsSlowlyRefusedCostsItsNeighboursLittle`). |
| Rest the whole RTU (argued) | Two wrong addresses in a row would blind its sound points. |

**Left.** Each of an RTU's points with `ask=read` rests for at most a minute, so tens of them that are all slowly refused can still fill the line.

## Markers that become slow

A tester left this as a lead, and the fixer of the polled connectors showed it. An RTU's markers were quick at first, and then took 3 s each to be refused. Its neighbour got 15 samples a minute, or 2 beside 12 groups. The last release, which sends no routine marker, gave 60.
The room for markers went by the quickest that had ever been seen. It now goes by the quickest of the last four, for a minute, and then another is tried. A marker that waited behind another master's reply does not count, since that is when markers are needed.

`TestMarkersThatBecomeSlowTakeLittleOfTheLine` failed before. It costs the line one slow marker a minute. While markers do not fit, and for up to a minute after, the line is one [with no room for a check](bug-r3-12-held-up-scada-reply.md).

## Two leads that are no regressions

The same simulated gateway was run against both releases' drivers, with a period of 1 s.

| lead | 8a76d5be | now |
| --- | --- | --- |
| An RTU's 12 groups are each refused after 3 s. | Its neighbour gets 1 or 2 samples a minute, for good. | It gets 1 to 21 in the first minute, 41 to 54 in the second, and then 54. |
| An RTU that ignores group 16 drops one interrogation. | The next value comes after 21 s, or 26 s if it gives numbers back. | The same. |

The first minute is slow because each group must fail once before it shares a rest. Resting groups that have not failed would let a few wrong groups blind the sound ones.

Giving an unconfirmed interrogation 5 s in place of 15 s was built, and not kept. One drop then cost 11 s. But for an RTU with no numbers, an outage of 12 or 18 s cost 31 s in place of 21 s, and one of 120 s cost 196 s in place of 126 s. Each of those also added one more request to every later reading.
