# Four faults of gateways and RTUs

**Found by** the last check of the connectors, on real stations against mock devices. The first was also found by reading.

| how it showed | cause | case |
| --- | --- | --- |
| A register that is always 400 was answered as 20 or 300, behind a Modbus TCP gateway. | The gateway passes a late reply on under the next request's id. The station's only defence was a pause, of 250 ms unless it had seen exception 11. | late-twice-behind-a-gateway, exception-11-after-the-short-wait |
| After one late reply, each block had the one before's value. | Only exception 11 or the station's own timeout counted as a silence, not a closed connection or exception 4 or 10. | timeout-told-otherwise |
| An IEC 104 load was given as 400 for one sample, 3.7 s after it fell to 100. | On a later connection the station listened for an earlier interrogation's end for only twice the slowest reply. | reconnect-listens-too-briefly |
| `bracket check` gave 5,000 ms for an RTU that answers in 2. | It counts the time for which the first read listens. | check-times-its-own-wait |

**Fixed:** [a unit that is late twice](bug-new-late-twice-behind-a-gateway.md), and [the later connection](bug-new-reconnect-listens-too-briefly.md).

**Open.** The mock of `exception-11-after-the-short-wait` gives a late reply the request's function code, so a read of another table tells nothing.
We tried pausing for as long as any silence had lasted, and counting a slow exception 10 or close as a silence. That case then held, and of `timeout-told-otherwise` only exception 4 failed.
But it cost answers beside an ignored block and on a silent connection, and three tests failed, so it was not kept. A narrower form is untried: lengthen the pause only once the late exception 11 has come.
Nothing was tried for `bracket check`.
