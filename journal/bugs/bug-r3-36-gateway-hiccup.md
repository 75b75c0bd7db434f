# A gateway that missed some polls broke a sound rate

**Found by** the check of the polled connectors.

**How it showed.** A temperature rose at 0.8 of its `max_rate`. Its gateway missed 3 s of polls, within `heartbeat_ms`, and the rate was marked as broken.

**Cause.** Samples were spaced by when they were read, and not by how long the last had lain in the cache.

**Fix.** A jump that this time can explain is no sample (`spacing.judge`). The sensor is unknown until the servers' step has caught up, and a real jump is then still judged.
Dropping every sample with an old cache, whatever its value, would have blinded each sensor with a heartbeat and a rate.

**Test.** `TestJumpThatACacheExplainsIsNoSample`.

**Cost.** A sample or two after such a jump.
