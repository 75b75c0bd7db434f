# A linked device missed a steady climb

**Found by** the tester of the fixes to the feed, as `unasked-device-hides-a-steady-climb`. A meter with a heartbeat of a minute climbed at 100 times its `max_rate` while nobody asked, and its rate stayed trusted.

**Cause.** The device widened its reach by a whole heartbeat at each sample. A value's age can excuse that much only once between any two samples, however far apart.

**Fix.** The reach now widens only by the time that has passed. The heartbeat is a slack in the comparison, and is never stored. The Go and C libraries and the protocol's page all changed. No bytes on the link did.

**Test.** `TestHeartbeatExcusesAClimbOnlyOnce` was seen to fail first. It also checks a sound climb that is told only once in each heartbeat. No seeded search was extended to this kind.

**Cost.** Firmware must be rebuilt to gain the fix.
