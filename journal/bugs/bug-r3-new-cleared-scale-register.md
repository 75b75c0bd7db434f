# A cleared scale register multiplied a dead meter's value

**Found by** reading the code.

**How it showed.** A gateway that polls a value and its `scale_register` apart cleared the scale first when the meter died, or filled the value in first when it came back. A load of 250 was then given as 2,500, although the source had a heartbeat.

**Cause.** Only the value's own words were checked for filler. As a scale, both fillers are sound numbers: 0 and -1.

**Fix.** The scale is followed like a value. Once it has turned blank, the sensor is unknown until it has stood through two beats (`modbus/filler.go`).

**Test.** `TestNoCachingGatewayPassesOffFillerAsAScale` failed 23 seeds of 60, and now passes 2,000 others. It also requires that a steady scale of 0 or -1 is always read.

**Cost.** With a heartbeat, a meter that changes its own scale to 0 or -1 is unknown for two beats.

**Left.** If a live meter changes its scale and the gateway polls the two apart, one reply can pair a new number with an old scale. That was not tried.
