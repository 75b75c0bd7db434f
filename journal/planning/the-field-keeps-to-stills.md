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

## The servers' time

On real processes the full day cost 0.52 to 0.59, against 0.47 in replay. **The difference is the servers' time.** A planner that is behind misses stills, and its queries then have fresh rounds, whose probes spoil the still for the rest.
At worst those rounds hold the stations for 30 s, and longer if that recurs. One run on six crowded cores went on with three times the vouches, and cost 8,708 where fresh queries cost about 7,100. With `--cpu-time 1`, replay shows the same refusals and costs.

Each count read its 48,000 sensors one by one, and looked back at each vouch. These are real runs of 60 s on seed 9650, on a machine that was busy with other work. The profile is of one server for 18 s.

| | looking back, in CPU seconds | cost | bad refusals | p99, ms |
| --- | --- | --- | --- | --- |
| before, in that worst state | 6.0 | 8,708, not valid | 355 | 182 |
| **a count places sensors by their sketches** | 2.1 and 2.7 | 3,668; and 3,918, not valid | 40 and 122 | 84 and 120 |
| **parts near a boundary, or that rest on a rate, are kept** | 1.2 | 3,667 | 40 | 70 |
| large gatherings wait for the vouches before their first read; not kept | 1.0 | 3,684 | 26 | 68 |

We had meant to use the fresh counts' index. Its keys are of one sample and know nothing of later evidence, so it would have needed a second copy. With the sketches, placing sensors was under a tenth of looking back.
The surprise was the parts near a boundary. Doubt grows with a still's age, so dozens are always near one, and each round read them again.

Seed 9737 judged the result, for 80 s. Three pairs of replays with `--cpu-time 1` ran side by side.

| | before | now |
| --- | --- | --- |
| counts with 200 ms that were `overloaded` | 1.5 to 2.3% | 0.2 to 1.0% |
| replies within 10 ms | 93.8 to 94.6% | 95.0 to 96.3% |
| cost | 3,970 to 4,148 | 3,667 to 4,011 |
| valid | none | two |

**On real processes that seed showed no clear gain.** Two runs cost 3,861 and 3,868 before, and 3,630 and 4,548 now, with a p99 of 100 and 114 ms, and 112 and 186. None was valid, and nor was a fresh run, since the machine was too busy. It has had no quiet run.

Nearly all the slow replies come in the 100 ms after a still. Each server then applies 4,000 vouches for five samples each, and the barrier waits behind them. That is 2.2% of the time, so **99% within 10 ms is out of reach while all stations vouch at once**.
Spreading those vouches over the first 200 ms is the next thing to try.

## What is left

These are from unseen seeds 9711 to 9716 and 9736, in replay. Every run was valid.

| | cost | bytes | target | floor |
| --- | --- | --- | --- | --- |
| full `day`, all at 5 s | 0.47 | 0.65 | 0.45 | 0.44, by the model above |
| six sites, all at 5 s | 0.62, from 0.44 to 0.74 | 0.68 | 0.60 | The model's loads keep 0.68 to 0.71 of their cost, so the rest must come from vouches. It was not run for each site. |
| those with a mix of ages | 0.80 to 1.00 | 0.98 | 1.02 | |
| that mix with faults | 0.97 to 1.03 | 1.00 | 1.02 | 1.00, by ignoring the age |
| all at 5 s, with faults | 0.93 to 1.13 | 1.11 | 1.02 | the same |

- **Faults.** A refusal must be fresh, so a blocked question over the whole site takes all its stations. Each change there and back costs about 10 s of fresh queries. An age did answer 0.5 points more. Two trials on the dearest two sites were not kept:

  | | 9712 | 9713 |
  | --- | --- | --- |
  | as it is | 1.09 | 1.13 |
  | the first hold lasts 120 s, which would also follow each cold start | 1.08 | 1.03 |
  | a blocked question never takes its stations | 1.51 | 1.10 |

- **Ages over 5 s** save no more. The table above gives about 0.35 at 15 s. That needs a still's cells and sample numbers to be kept apart from the last 5 s of evidence.
