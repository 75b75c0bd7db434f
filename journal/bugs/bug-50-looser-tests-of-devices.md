# Tests of devices had come to cover less

**Found by** the check of the replaced tests, and in the project's own history.

| what was lost | cause | restored by |
| --- | --- | --- |
| No test on a real connection had an RTU whose data has originator 0, which is the usual kind | `devicetest.Points` was changed to give the number back, so that counts of requests stayed the same | `Points` gives 0 again, and `NumberedPoints` is the other kind. The tests of types, late replies, damaged frames, small windows, idle links and reads on demand run on both, with exact counts. `TestRTUExchangeByteForByte` has both exchanges |
| `TestLateRTUReplyIsNotTakenForAnotherRegister` no longer had a late first reply, and allowed ten unknown readings after the late one had come | It was rewritten as "true or unknown" | It has the late first reply again. Each reading must be unknown before the late reply, and known from then on |
| The first probes of a device were not counted | An OPC UA session's own requests had failed the count | Each protocol's requests to connect are stated, and counted |

The fuzz tests now also cover patches, files read against a stored inventory, exports with and without notes, Modbus frames and OPC UA values.
