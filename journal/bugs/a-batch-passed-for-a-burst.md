# A batch of MQTT messages passed for a burst

**Found by** a tester who read [the fix of the left-out zero](an-mqtt-message-with-no-value-left-the-last-standing.md).

**How it showed.** A gateway uploaded a battery's stamped messages every 4 s. Each batch had a load of 412, and then a message from 2 s later that left out a zero. The answer was exactly 412. Sent as they were made, the same messages left it unknown.

**Cause.** The rest of a burst was known only by when it arrived.

**Fix.** If the source has `time`, the stamps must be as close as the arrivals.

**Cost.** A sound device needs `partial_messages` if it sends its fields together but stamps them over 250 ms apart. With stamps in whole seconds, a burst that spans a second's end leaves it unknown for two values.

**Tests.** `TestBurstIsJudgedByItsStampsToo`, and known/mended/zero-that-is-left-out-of-a-batch.case. Both failed before.
