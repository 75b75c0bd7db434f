# One sample from one reply

## The problem

Four loads in one Modbus block always added up to 1,000, and their sum was answered as exactly 1,094. Nothing had failed.
A noisy block is read three times, and d92c87f0 chose each register's value by itself: the latest, or the middle one if the latest stood out.
Each value was true, but the meter never showed them together. The seeded test shows it in the first read of most seeds. On real processes it took 1 reply in 383.

## Options

| option | result |
| --- | --- |
| Call the block unknown unless two replies agree. | Not built. A noisy meter never agrees with itself. |
| Always take the latest reply, as 8a76d5be did. | Not built. A stray that comes last is believed, which drops a guard that bare sources still rely on. |
| Take the reply with the least total distance from the middles. | Not built. Among 20 noisy registers, the noise of 19 outweighs a stray's one jump. |
| Take the reply with the fewest jumps from the middles, and then the least distance. | Chosen. With one register it decides as before. It passed 2,000 seeds of both new tests, and all the old tests of strays. |

One thing is weaker. The middle of each register always lay between two true values. A whole reply may be a stray that is nearest the middle overall, and a little outside the true values in one register.
That needs another master or a dead unit's late reply, and a stray with no jump at all.

## The other drivers

OPC UA keeps a read's values only if the whole read succeeds, and reads no node twice in a turn. A server with a small limit splits a request, but those parts follow each other like any two requests, and each value is its node's latest.
IEC 104 drops the frames of a reply that it does not take, and a restarted interrogation replaces every point. Its new test passed with no change to the driver.
