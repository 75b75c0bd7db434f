# Testing summaries, DNP3 and the upgrade

Someone who wrote none of these changes tried them on unchanged programs: those from f11c4c56 to 18e0d2d6, and then later builds up to 70268c3f.
No confirmed reading was lost, and no query's bounds were shown to be untrue. Two lesser claims were wrong, and both are mended. The machine was very busy, so lateness was not judged.

## The method

Real servers and stations ran under faults and edits, with about 250 sensors, and 2,000 for the large sums. A checker that is not the product's compared each reply with the devices' own record of their reads.
It gained summaries, when-asked sensors, ages, upgrades and a DNP3 mock. The mock loses replies, holds them, hands them to the next connection, repeats them and splits them into fragments.

Four bugs were planted to try the checker, and it caught each: a subtotal that ignores its members, a DNP3 driver with no numbers or markers, a when-asked reading that stands for two periods, and a change that ignores edits.

## What was wrong

**A summary that ended now could deny a reply that had just been shown.** It called itself complete, with a maximum of 397.262, just after a reply of 399.009 within its time. A reply reaches the record a tick after it ends, and a decision's no only once it has been shown.
Three runs showed such a lack, 8 times in all. No summary lacked a reply that had been shown more than 500 ms before it. [Each server now waits](../callers/summaries-over-time.md#what-counts-as-missing) for its own replies, and no later run showed it.

**A when-asked reading's `sample_age_ms` left out a stop of its station's clock.** The code that dates on-demand reads adds a period, and then looks for stops since that time. The when-asked case took the period off afterwards, so it missed every stop while the reading stood.
One run had 488 such replies, none of them due to its periodic or on-demand sensors. With the fix, the same run had none. Bounds and `sampled_after` were right throughout.

## What held

The 33 runs judged 691,000 replies, and 53,000 summaries of a group.

| trial | what was done |
| --- | --- |
| Faults under load | Servers and field processes were killed, paused, cut off, wiped, replaced and given twins. Sites had one, three or five servers, and were whole, divided, dividing, or in three centres. |
| Subtotals | 1,000 different sums and means were asked over 700 stations, through edits and faults. |
| Moves | At level 2, no sensor's report number fell when it changed station. Moves at level 1 still lower it. |
| Summaries | Outer bounds were checked against the replies that users saw, and inner ones against the reads. No change was given across different sensors, even when two swapped groups. |
| DNP3 | Analogs and counters were read each period, on demand and when asked, with deadbands and bad flags. `bracket check` also read 1,715 points of all five forms from three outstations on one address. |
| When asked | Periods were from 100 ms to 7 s, with moves, restarts and stopped clocks. |
| Upgrades from d92c87f0, 5 runs | Machines went up one at a time under load and edits, and some went back and up again. Then the level was raised. Four sites were divided, and had other faults meanwhile. |

## What was seen

- A station that had no sensors, and gained some after all the servers had restarted, stayed unreachable for 4.7 s. The likely cause is that it knocks only every 10 s.
- A station counts a dead device's silence by its own clock. If the device dies while that clock stands still, its last sample stays the latest for that much longer. Its age is given truly. The checker first called three such replies untrue, and now allows for the stop.
- A reply can name a sensor in `out_of_range` and yet explain it with a value inside its limits. That was not traced.
- When two field processes shared a DNP3 master's address, against `sole_master`, some points were bad for many seconds. None had a wrong value.
- Six replies that the checker called untrue each gave one of several quick Modbus reads that made up one sample, and not the last. In three of them a starved machine spread those reads over 1.3 s, which the checker still does not allow for.

## Not tried

- An upgrade with credentials, and the last release's clients.
- A real outstation, confirmed link frames, and when-asked sensors over OPC UA or IEC 104.
- Summaries on servers whose wall clocks disagree, on full disks, and over more than a few minutes.
- Narrow field links, so link pacing and the ping before a move met only delays and cuts. Prices were judged only by the truth of the replies.
