# Small faults of the MQTT client

The checks of brokers and of the journal listed these as leads. None has a cost that we know of.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A station with no sensors kept its subscriptions for good. | An empty list was ignored, since the same sensors usually follow. It now counts after a minute. | `TestStationWithNoSensorsLeavesItsBrokerInTheEnd` |
| A UInt16 of 4294967295 was read as that. | Only signed types had their size checked. | `nodeCases` |
| A birth with a metric's history beside its value left it unknown. | The name seemed to be given twice. The value now counts, unless the history is later. | `nodeCases` |
| A `ca.pem` with a byte-order mark "held no certificate", and an encrypted key had no clear cause. | The mark is now taken off, and the encryption is named. | `TestFilesAsEditorsSaveThemAreReadOrTheCauseIsNamed` |
