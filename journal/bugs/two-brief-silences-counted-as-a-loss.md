# Two brief silences of a partition counted as a loss

**Found by** reading, and shown in the simulation of a divided site.

**How it showed.** A partition's replicas answered nothing for 300 ms, while their servers were heard. Six seconds later they did so again, and no query had come to that server in between. The second query counted all the partition's sensors as unreachable at once.
It also answered `max(load) > 100` with no, from limits alone. Such a verdict must wait 5 s for a partition, since that may know of a reading outside the limits.

**Cause.** A coordinator remembers when it first asked a partition in vain, so that a caller who asks seldom is still told of a loss. Only the answer to a later query ended that debt.

**Fix.** Each server calls the replicas of such a partition once a second, with an empty roll, and an answer from one that is ready ends the debt. Every release answers a roll. It costs three small messages a second, only while a partition owes an answer.

**What we did not do.** Letting the debt lapse would have been shorter. But then a partition that stays silent would never count as lost for an alarm with a long period.

**Tests.** `TestTwoBriefSilencesWithNoQueryBetweenAreNoLoss` failed without it. `TestVerdictByLimitsWaitsForAPartitionUntilItIsLost` shows that an unbroken silence still counts.

**Left.** A recovery of under a second can fall between two calls. The partition has then been silent nearly all the time.
