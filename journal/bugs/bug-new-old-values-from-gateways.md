# Three more ways for a gateway to pass an old value

Found by the attempt to break the device fixes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An on-demand meter at 100 died during a query, and was answered as [0, 7.6]. | A fix for slow toggles kept the run of zeros from its last read, 25 s before, and that vouched for the gateway's filler. | The run is kept only if the heartbeat was read within `heartbeat_ms`. | `TestZerosOfLongAgoDoNotVouchForFiller` |
| A dead meter stayed answered as 0 while its gateway alternated between zeros and its cache. | The heartbeat's 1234, 0, 1234 passed for a toggle. | A register that has had two values which are no filler does not toggle through 0. | `TestFillerAndCacheInTurnAreNoBeatOfACounter` |
| An IEC 104 read gave the older data of another master's interrogation. | That had begun during our previous request, and was forgotten when our reply ended. | It is remembered, and the next request has a number. | `TestInterrogationThatBeginsDuringOursIsRememberedForTheNext` |

A station that starts after the meter has died never sees the counter move, and a true toggle gives the same bytes as that gateway. Both stay among the known issues.
Open interrogations are remembered only after a reply that was surely ours. After any other, an RTU that ends too few would be in doubt for ever.
