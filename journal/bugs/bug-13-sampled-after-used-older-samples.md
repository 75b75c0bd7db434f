# `sampled_after` answered from older samples

**Found by** the checks of the record of requests, of the evidence and of the devices.

**How it showed.** With `sampled_after: "now"`, a sensor with a `max_rate` was answered from a sample 2 s older than the query, and an
on-demand device was not read at all. An OPC UA value that its server stamped before the query gave `[900, 900]` for 0.
A patch that brought in a sensor with a longer period gave its old sample.

**Cause.** The option only put the instant off by the longest period, worked out once. Evidence that a rate had widened to that instant still counted.

**Fix.** The waiter keeps a floor, and works out its wait each time that it is queued. Such queries have lanes of their own, whose rounds
take evidence from before the floor for none, use no cached tallies, and move their instant past a sample that is too old.
A live read is dated by the earliest that its value can have been true. A station tells how early its devices' timestamps put their samples.

**Tests.** `TestSampledAfterLetsNoRateStandInForANewSample`, `TestSampledAfterReadsADeviceWhoseRateWouldDo` and
`TestSampledAfterWaitsOutACacheOnlyIfThereIsOne`. The checker now holds `sample_age_ms` and each explanation to `sampled_after`, so every simulation judges it.

**Left.** One of 1,500 new seeds broke the checker's new rule: a field machine had stood still for 3 s, so its clock put an old sample after the floor.
The value was still that sensor's latest. Waiting a period after every new relation of a station's clock would cure it, but would refuse idle stations.
The checker now takes a sample's age by its own clock, and the manual says so.

**Cost.** These queries probe more. A timing on the field link has one more number. A cache that gives no timestamps cannot be seen.

**A regression.** A read on demand that a cache or a heartbeat dated below the floor was repeated at once, up to 26 times, and the query then refused.
The check of the fixes found that. The round now moves to a later instant, by growing pauses (`TestSampledAfterWaitsBeforeItRepeatsAReadThatWasDatedBack`).

**A first try** left the link alone, and waited two periods for every periodic OPC UA sensor. That refused fresh values at deadlines that had been answered.
