# Rare reads of a heartbeat missed a meter's outage

**Found by** a tester, after the driver's author had written the gap down as a limit.

**Symptom.** An on-demand source had a heartbeat and `poll_ms=11000`. Its meter was unplugged for 30 s, while the load fell from 400 to 113. For up to one poll after it came back, the sum was answered as 286 to 514, in 11 replies of 11.

**Cause.** Nobody read the heartbeat during the outage. It moved again as soon as the meter was back, but the gateway had yet to poll the value. The manual's remedy, a short period, does nothing for a sensor that is read on demand.

**Options.** The station could count every gap in its reads as an outage. Each on-demand read would then watch for the whole of `poll_ms`, which no deadline allows. So such a source does not prove enough, and a real site refuses it unless it states `reports_loss`. The driver and the inventory now share one rule for which reads are frequent enough.

**Test.** `TestSlowPollsNeedReadsThatSeeEveryOutage`.
