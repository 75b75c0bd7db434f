# Five more ways for a device's old value to pass for new

Found by the last check of the connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a load was shed from 400 to 100, `sampled_after` gave 400 from a gateway's cache. | Only a read on demand was dated by its heartbeat. | A periodic sample tells the time since its beat too, as one from an OPC UA cache does. | `TestSampleIsToldToBeAsOldAsItsLastHeartbeat` |
| With Modbus TCP, one meter had another's value for a period. | After exception 11, the gateway wrapped the unit's late reply in the next transaction. | The first reply after that or a timeout is discarded, and the request is repeated after a pause. | `TestLateSerialReplyThatAGatewayWrapsInTheNextIsNotTaken` |
| With `ask=read`, [139.5, 141.6] was answered for 147. | A read has no confirmation to warn of another master's, and went with originator 0. | An RTU that gives numbers back always gets one, and its own reply is awaited for `--wait`. | `TestAnotherMastersEarlierReadIsNotTaken` |
| After a restart, a slow RTU's reply to the last process was taken. | Another RTU's reply had ended the doubt for the whole gateway. | [Each subject settles by itself](bug-new-restarted-interrogations.md). | `TestOneRTUsReplyEndsNoDoubtAboutAnother` |
| A dead meter's value came back for 3 s. | The gateway cleared the heartbeat before the value, and that passed for a beat. | Filler is no beat of a counter, unless that has gone round from the same value before, nor of a toggle that had stopped. | `TestHeartbeatThatIsClearedBeforeTheValuesIsNoBeat` |

**Cost.** `sampled_after` waits a beat and a period longer for a sensor with a `heartbeat`. A unit that returns is asked once more. A counter misses one beat the first time that it goes round.
An RTU that stops giving numbers back loses three times `--wait`.

**Rejected.** Giving a periodic read the `Age` of one on demand: that also feeds the check on the spacing of samples, and would have refused every such sensor with a `max_rate`.
Getting in step by the other table with TCP too: a unit that ignores it would need the whole backlog and its lapses.

**What cannot be told.** Another master's read on an RTU that numbers nothing is byte for byte the station's. A toggle that is cleared within `heartbeat_ms` of its last beat has, to all appearances, beaten once more.
