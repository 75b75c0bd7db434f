# An edit threw away a read of its neighbours

**Seen.** A soak judged 5 of 14,017 replies wrong. Just after an edit, an unedited Modbus sensor was exact at its previous sample, although the device had given a newer value.
The first guess was that the checker was at fault, since it takes every request for a sample, and a changed value now takes two.

The device's record of its requests showed two events. In both, the edited sensor shared a request with the other, and that request was under way. The device takes 12 ms to reply.

| replies | their instants | the read's requests | the next request |
| --- | --- | --- | --- |
| 3 | 36.336 to 36.339 s | 36.302, 36.319 and 36.333 s | 36.412 s |
| 1 | 36.362 s | the same | the same |
| 1 | 65.396 s | 65.385 and 65.400 s | 65.452 s |

Four instants came before the confirming reply, when the previous sample may still be the latest. But one came about 17 ms after the read was complete, so the guess does not explain it.

**Cause.** An edit replaces the poller of each request that it changes. The old poller's read was thrown away. The new one had had no turn yet, so the station told the servers that the device had not been asked.
That made the previous sample exact in all five, where the manual says that the interval holds both.

**Fix.** A replaced poller's last read is a sample of the sensors that were kept, and its turn counts as theirs. The new poller begins when the old one is done, so their samples come in order.
`TestReadUnderWayOutlastsAnEditOfItsNeighbour` failed on both points before. The checker was not changed.

**Afterwards.** Two more soaks judged 25,574 replies to queries, and none was wrong. The event is rare, so that proves little.
Both runs still failed, on 17 and 18 standing results. In each run, the first and the last of those had one instant, 4 ms after a request whose reply takes 12 ms.
The station's second request then gave another value, so the first was never a sample. There the checker is at fault, as was first guessed.
