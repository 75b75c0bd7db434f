# The field keeps to the stills

[The first stills](older-instants.md) were the servers' affair alone, and had been measured only at a tenth of full size. At full size, `day` with every query at 5 s cost 7,117 a second, against 7,088 when fresh. It saved nothing.

## Why

- **Pushes spoilt each still.** Leases from the start or from any fresh spell last up to an hour. Fifteen sensors crossing 95 C undo a count whose accuracy is 10. Each server then ran fresh rounds, whose probes spoilt the others' instants, and stations were asked to vouch 2.3 times in a still.
- **Sensors cost as much as ever**, even on small days: 373 against 403. The whole saving was in vouches. Bands were drawn for every sample, and 43% of a sum's probing went to bands that still held, since its plan was made before the vouches told of lapses.

The prototype had been cheaper because its stations and sensors knew the stills.

## The floor

A model gave each load of `day` a band of the best width in hindsight, kept only at the looks, with no allowance for luck.

| a look every | 1 s | 4.5 s | 5 s | 13.5 s | 54 s |
| --- | --- | --- | --- | --- | --- |
| loads of a small day | 334 | 227 | 219 | 143 | 62 |
| loads of a full day | 2,240 | 1,596 | 1,545 | 1,058 | 471 |

Add 890 for vouches, and about 600 for counts and mins as they cost now, and the full day's floor is 0.44. A band that lasts many stills gains little from being looked at less often, and a period of 5 s gains nothing. So sites of large stations stay near 0.8.

## Each step

Cells are field cost over fresh, in single replays. Sites vary by 0.1 from one build to the next while stills are being spoilt.

| step | small `day` | 4321 | 4322 | 4323 | 9011 | 9013 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.64 | 0.74 | 0.91 | 0.73 | 0.78 | 0.70 |
| a standing order in step with stills; stations hold pushes; plans wait for vouches | 0.53 | 0.75 | 0.84 | 0.76 | 0.74 | 0.69 |
| bands that are narrow only at stills, and push there | 0.51 | 0.68 | 0.84 | 0.55 | 0.74 | 0.67 |
| a sum is priced after its still, and bands ease three times as far | 0.49 | 0.79 | 0.81 | 0.58 | 0.73 | 0.66 |
| a sensor that leaves its band between stills pushes at the next; every probe at a still asks about the past | 0.48 | 0.45 | 0.76 | 0.55 | 0.68 | 0.62 |
| bands ease half as far as that | 0.48 | 0.45 | 0.76 | 0.51 | 0.68 | 0.62 |

The second row alone took the full day to 0.53. The last spoilers were probes that reached a slow sensor after its next sample, and probes of a sensor whose push was being held.

A beat of stills is packed into the two bytes of the old `Beat`, since three codecs carry it. It is sound only at level 2, and a station strips it from what goes to a linked device.

| not kept | result |
| --- | --- |
| stills every 4 s, with the old beats | `day` 0.56 against 0.53, though slow sites gained |
| stills every 4.75 or 4.8 s | the mean rose from 0.61 to 0.63 |
| only slow sensors push, and the rest lapse and are probed | the same mean, but `day` 0.50 with 0.76 of the bytes, against 0.48 with 0.59 |
| no sensor pushes | 9013 rose to 0.86 |
| bands ease 30 times as far | 4321 rose to 1.00, since each fresh round probes everything |

## Spoilt stills, restarts and faults

- **A spoilt round moves to the newest report's sample**, and not to the present. That is one instant for all servers, so they stop spoiling each other. The scene of 20 restless meters went from four seeds of eight to all eight, and to 45 of 48. The other three miss by under a tenth: doubt about a clock reaches a boundary just before the next still.
- **Stills count from the site's age**, which is the greatest uptime that any beat has told. They had followed the lowest server's clock. With this and the holds below, small `failover` went from 1.11 to 0.77.
- **Fresh queries keep a station for 30 s**, and twice as long each time that they come back. Aged questions beside them pass that hold on, which also tells a server that has restarted. Fresh queries for 2 s in every 25 had cost 1.05 to 1.14, and one in a thousand 0.99 to 1.24. Both are now at most 1.02.
  Counting the passed holds in full let one fresh feeder take the whole of `day` (0.93, against 0.67). Not passing them made site 5337 cost 1.19. Waiting for a second fresh query gained nothing.
- **A query leaves a still as soon as a sensor is in trouble.** It had waited for three fifths of its deadline, which left too little for a slowed sensor. `sewer` 8801 had 21 bad refusals, and now has none.

## Silence

A station used to tell of a silent sensor after 4.5 s, since any question would have asked sooner. One with an age asks nothing. So it now tells after half a second, or three lags.
The silence of a whole station can only be found by expecting something of it. A vouch for each sample is half of `day`'s cost, so the manual says when that is found.

## What is left

- **Faults cost 0.98 to 1.14.** A refusal must be fresh, so a blocked question over the whole site takes all its stations. Each change there and back costs about 10 s of fresh queries.
- **The servers' time.** On real processes the full day cost 0.52, 0.58 and 0.59, against 0.82 to 0.84 before, and the last of those runs was not valid. Each count reads its 48,000 sensors one by one at a still, where a fresh count has an index. `replay --cpu-time 1` shows the same refusals.
  Skipping hopeless instants, and the prefetch of parts that are kept, then took a third off the time of looking back. Gatherings still need the index.
- **Ages over 5 s** save no more. The table above gives about 0.35 at 15 s. That needs a still's cells and sample numbers to be kept apart from the last 5 s of evidence.
