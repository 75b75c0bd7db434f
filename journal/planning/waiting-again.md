# Waiting again

[Waiting for later vouches and pushes](waiting-for-later-vouches.md) was [removed because it lost answers](../bugs/bug-44-refusals-beside-faults.md), and field cost rose. The question was how much of it can come back without that loss.

Figures are field cost in one-server replays at a scale of 0.04 to 0.1, one run each.

| wait | calm workloads | 23 faulty and hard sites: bad refusals, and runs not valid | |
| --- | --- | --- | --- |
| none, with the old and the new prices | 1 | 11 and 2; 8 and 0 | |
| for the pushes of the round's own sample | 0.989 on 18 | | kept, more narrowly |
| to share a lone server's check of its clock | 0.981 on 24 | 8 and 2, with the row above | kept |
| for a later vouch that a standing order will bring | 0.96 on eight with long deadlines | 19 and 1, with both rows above | not kept |
| that, and putting off requests for vouches | 0.94 on those eight | not run | not kept |

## Pushes

A push frees its sensor's whole band. So a sum's first plan waits for the vouches that are on their way, for up to a quarter of the deadline, while two batches of probes still fit. Half the deadline gained no more.

The trial had every deadline over 250 ms wait. On one hard site an average that was three times too wide then had four bad refusals, where it had had none. It probably needed one slowed sensor above all.
So the kept rule waits only within twice the target, goes by measured delays, and leaves deadlines of up to 1 s alone. That narrower rule was not measured by itself.

## A lone server's clock

A lone server asked the field for the time 70 to 90 times a second, which was 3.5% of a small site's cost. A query with a deadline over 200 ms now lets another's check serve it, for up to 100 ms.
It waits a tenth of its deadline beyond 200 ms, since a quarter gained only 0.1% more. The rule for what counts as a check is unchanged.

The first version also waited on an idle server, where nothing can be shared, and `TestProcessOnALoneServersMachineIsNoWitnessForOthers` refused a query. A query now asks at once unless a check was made in the last 200 ms.

The saving is a few dozen exchanges a second, whatever the site's size. It is nothing with three servers.

## Later vouches

The gain is 10 to 12% on `railway`, `sewer` and `water`, 4 to 5% on three outside sites with small stations or long deadlines, and under 1% on most.
But three ordinary faulty sites went from no bad refusal to one, and a hard one from 2 to 14. Those were not traced. It is kept as the commit "Try waiting for later vouches again".

Waiting only where every promise pushes should be safer, since no probe need follow. It kept half of the gain on calm sites, and was not run with faults.

**A wrong guess.** The first version made site 508 cost 14% more, and we blamed promises that lapsed during the wait. The wait had been timed by the station's own sensors, while a round plans around a missing vouch by its slowest member.
So rounds made up for vouches that they had chosen to wait for. Timing both alike turned that into a gain of 2%.
