# One beat vouched for values that the gateway had not polled

**Found by** the check of the polled connectors.

**How it showed.** A gateway zeroed a dead meter's load 1.5 s before its heartbeat, and 640 was answered as 0. Another polled the heartbeat first when the meter came back, and the load from before the outage was answered.

**Cause.** The driver took a beat as proof about the values, although a caching gateway polls the two apart.

**Fix.** Only the time between two beats holds a whole scan. So a value needs two beats since the heartbeat last stopped, is dated by the earlier, and must have stood through both if it is blank (`modbus/heartbeat.go`, `filler.go`).
Blankness is now judged for each sensor, since a gateway can clear one of two adjacent registers. The rule replaces the separate record of blank runs beside a toggle.
A value that has changed since the last read is dated by that read, so moving values are no older than before.

**Test.** `TestNoCachingGatewayPassesOffFillerOrAnOldValue` is a seeded search of scan orders, fillers, periods and outages. The old code fails 58 of its 60 seeds.

**Cost.** A first value takes two beats. A load that falls to exactly 0 is unknown for two beats, and so is a lone coil that changes. A steady value counts as one beat older.

**Wrong guess.** I took two beats for proof that the values were polled. The search showed that they prove only a try: an outage shorter than `heartbeat_ms` can swallow that poll and delay the second beat, and the value is then one scan older than its date.
The bytes are those of a steady value beside a slow beat. The search allows for that one scan.
