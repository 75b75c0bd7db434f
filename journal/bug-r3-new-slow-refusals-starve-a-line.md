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
