# Sound linked sensors were not read, or spoke too often

The check of the clients and connectors found the first and the last of these. The check of the feed and the sensor link found the others.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One lost datagram left a device unreachable for a keep-alive time. | A session's first news wants no answer, and a device ignores a repeated setup. | An ask follows each repeated setup, so no firmware need change. | `TestLostFirstNewsIsAskedForAgain` |
| After a restart or an edit, a slow point was refused until its next period. | Any signal forbade the next session to sample that period. | Only a report does, or a band that held. | `TestNewSessionSkipsOnlyASampleThatWasShown` |
| A fifth point on a device with room for four made all unreachable. | Its unanswered probe counted as the device's silence. | A point that is missing from the device's signals is silent alone. | `TestPointBeyondRoomIsSilentAlone` |
| A device sent 18,000 datagrams for 80 samples. | It signalled at the common divisor of its stations' intervals. | It signals no faster than its quickest point samples. It now sends 80. | `TestDeviceSignalsAtThePaceOfItsOwnSamples` |
| After a long cut, an urgent report could wait a keep-alive time. | Its waits never fell while it was urgent. | An order cuts them to 10 s. | `TestUrgentReportIsSoonRepeatedOnceTheStationIsHeard` |

Starting those waits afresh would be wrong. On a slow link each repeat would outdate the band that was on its way.

## Cost, and what remains

One more small datagram with each repeated setup.

If only a band is known of a sample when its session ends, nothing tighter can be had until the next period.
