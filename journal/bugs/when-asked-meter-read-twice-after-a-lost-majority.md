# A when-asked meter is read twice in a period after a loss of the majority

**Found by** a check of clients' records, three times, on divided sites that had lost most servers.

**Cause.** A new generation, like a move to another partition, has each station read its devices afresh. The station then forgets when each when-asked meter was last asked, so the next query reads it at once. `TestKnownBugWhenAskedMeterIsReadAgainAfterALossOfTheMajority` shows that, and it needs no partitions. It costs one request for each meter and event.

**It is not fixed, because both cures are worse.** The servers have lost their evidence, and so have no record of whether another process read the meter meanwhile. The station sees the same bytes whether one did or not.

| option | price |
| --- | --- |
| Offer the standing reading again. | If another process read the meter later, replies go back to an older reading, against promise 4. |
| Remember the time of the request, and wait out the period. | Every such meter is refused for up to a period after each event, and a period may be an hour. |

Custody could rule the other process out for Modbus units and RTUs at level 3, but not for other devices. We did not build that, since a slip there is a wrong answer, and the gain is one request.
