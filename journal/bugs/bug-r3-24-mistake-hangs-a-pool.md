# A mistake hung a pool of Python processes

**Found by** the check of the clients, as `mistake-hangs-a-process-pool`. A worker asked about a feeder that has no sensor, and its pool never gave another result.

**Cause.** `RequestError` takes two arguments but stored one, so it could not be unpickled. That killed the pool's thread for results.

**Fix.** It has a `__reduce__`. The package raises no other error of its own to callers.

**Test.** `test_a_mistake_can_be_sent_to_another_process`, which fails on 8a76d5be.
