# A topic that two rows read with different options was summed twice

**Found by** the fixer of the polled connectors, from the code.

**How it showed.** A row was copied to another station of the same process, and gained `time=at`. A load of 100 was summed as 200.

**Cause.** A station looked for twins only among sources with equal options.

**Fix.** It compares the broker, topic and field, as the inventory does within one station.

**Test.** `TestValueAtABrokerThatTwoSensorsReadIsUnknown`.

**Cost.** If a broker gives two users different values under one topic, they need separate station processes.

**Still open.** A broker that is written under two host names, and a key of the feed that two stations share.
