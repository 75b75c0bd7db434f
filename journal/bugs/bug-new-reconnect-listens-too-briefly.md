# A later connection to an RTU listened too briefly

**Found by** the check of the connectors. A gateway that stamps the latest number stalled, the connection dropped, and a load was given as 400 for one sample, 3.7 s after it fell to 100.

**Cause.** The station listened for an earlier interrogation's end for twice the slowest reply, 40 ms here, without the floor of 1 s that the manual states.

**Fix.** It has that floor. **Cost.** Such a connection's first interrogated value comes after 1 s.

**Test.** `TestLaterConnectionToAQuickGatewayTakesNoReplyThatItOwedFromBefore`.
