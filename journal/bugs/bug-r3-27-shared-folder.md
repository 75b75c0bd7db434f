# Stations that share a device folder starved each other

**Found by** the check of the polled connectors.

| how it showed | cause | fix |
| --- | --- | --- |
| One process's dead meter left another's answered 21 times of 171. | Each saw only its own unit, so it waited in full and never rested. | Another process's turn counts as a neighbour that answers, for RTUs too. |
| Two processes made 107 requests a second, where one made 181. | A waiter looked at the lock every 10 ms. | It looks after 0.25 ms, and less often as it waits. |
| With a read-only folder, a contested RTU was dialled each second. | The last check's name could not be overwritten, so each turn seemed to follow a visit. | A name counts once. |

**Tests.** `TestAnotherProcessesDeadUnitTakesLittleOfTheLine`, `TestProcessesShareAQuickLineWithLittleLoss` and `TestNameThatCannotBeOverwrittenIsOneVisit`.

**Cost.** After an outage of a whole shared line, a unit can take some seconds longer to return.
