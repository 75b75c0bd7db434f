# Dividing a site was a cold start

**Found by** reading. Every station moved at once, and dropped its sensors as it did.

**The first attempt** divided the site of `answersAround` one partition at a time. These are the shares that were answered in the three windows of 5 s that followed:

| work for each report | at once | in steps of 2 s or 5 s |
| --- | --- | --- |
| 0.5 ms | 48 to 60%, 73 to 100%, and 100% | 99%, 100% and 100% |
| 3 or 4 ms | at most 2% | at most 5% |

So steps did not help a nearly full site. Each real step would also encode, log and rebuild all that is left of the undivided part. They were not built.

**The cause** was the dropping, and not the moving at once. A sensor that has the same samples for every process can keep its promise, as it does through a new generation. The new partition then needs only a snapshot.

**Fix.** A station that is redirected keeps such sensors. With 4 ms for each report, and probes [paced by the queue](../field/a-full-field-link.md), that took the first two windows from 7% and 0% to about 45%.
The rest was a flood before each new partition had sensed the queue. Once a snapshot counted towards the load that can make one, 99% were answered. The test is `TestDividingANearlyFullSiteCostsFewAnswers`.

**Left.** A station of real devices must still read them afresh, since nothing orders the readings of two processes.
