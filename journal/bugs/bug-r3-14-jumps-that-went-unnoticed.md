# Jumps went unnoticed in the field

The check of the feed and the sensor link found three ways, and the check of the journal's admissions a fourth. Each left a false `max_rate` trusted.

| how it showed | cause | fix |
| --- | --- | --- |
| A meter climbed at 20 times its rate, with answers that were a minute old. | Only reads in a row were compared, and each pair was allowed the whole age. | A trail keeps the two reads that leave the least room, which stand for all. |
| A linked value came back 150 higher after 5 s of bad readings. | The device and the hub allowed a heartbeat for each missing sample. | The hub's own arithmetic is gone, and it uses the trail. Both libraries count the heartbeat once, with no new field. |
| A jump was excused because its station was paused. | Time in a queue counted as the sample's lateness, and the band then made the device forget. | Such a report shows no value and gets no band. The station probes again, and judges the quick reply. |
| A crash during a cut lost a jump. | The band left before anything had stored the jump. | It waits for the servers' acknowledgement. |

A report that was held up has the same bytes as a quick one from a device whose clock stood still. Only the next exchange tells them apart, so ignoring the delay would have broken sound rates.

## Tests

`TestSteadyMoveIsJudgedByEveryEarlierRead` searches slopes, ages and ways of reading. The others are `TestSlowReportOfAJumpIsSettledByAQuickOne`, `TestDeviceKeepsItsJumpUntilTheServersHaveIt` and `TestSilenceAllowsForOneHeartbeat`.

## Cost

A paused device with a seeming jump stands at its limits for one more period. One with a real jump repeats its report while its station is cut off.
