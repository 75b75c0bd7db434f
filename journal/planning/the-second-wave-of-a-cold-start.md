# The second wave of a cold start

## The problem

Each sensor is contacted once when it connects, which costs 304,000 on `day`. The first 30 s of queries then cost another 446,000 above the steady rate.

A table of each second showed two waves. In the first seconds, nearly every load and voltage was probed again, although its band was narrow enough.
A first promise is made before any question is known, so it did not push. A short deadline cannot wait to hear that such a promise has lapsed, and so probes it just in case. The other wave, from 10 to 18 s, renews the bands that were only guesses.

## Options

These are replays of a tenth of `day`, seed 5103, with three servers. The excess is over the first 30 s, and the steady cost over the next 90.

| | excess | steady cost a second |
| --- | --- | --- |
| before | 64,500 | 840 |
| first contacts and renewals paced by the link | 59,200 | 841 |
| that, and wide first bands | 66,900 | 843 |
| **that, and a first promise that pushes** | 30,600 | 820 |
| the same, and only sums renew guesses | 10,400 | 873 |
| the same, with first bands between narrow and wide | 29,800 | 834 |

Our first guess was the width of the first band, and it was wrong. Not renewing the guesses of counts is cheapest over the whole run, but it moves cost past the warm-up, by more than the 2% that was allowed.

A first promise that pushes costs one push for a sensor that nobody ever asks about. It would keep an idle device on the sensor link signalling, so fed and linked sensors do not get it.

On full `day`, seed 5102, the excess fell from 446,000 to 357,000, and the worst second from 112,000 to 83,000. The steady cost was 0.7% higher over 5 s.
Pacing left 18,000 sensors unmet at the first query, where 10,000 had been. That moved 23,000 into the excess, and 37 queries were refused in the first 150 ms, where 17 had been.

## A field that has been idle

On real machines the field runs for a minute before the first query. We replayed the small site with a lead of 70 s. Its values stand still before time zero, which real ones do not.

| | first second | worst second | excess |
| --- | --- | --- | --- |
| before | 25,300 | 28,900 | 92,400 |
| a first promise that pushes for 60 samples | 23,400 | 28,500 | 89,600 |
| for 1,000 samples | 4,000 | 34,000 | 69,300 |
| **that, and guesses renewed in turns from the first question** | 4,000 | 7,300 | 51,300 |

Guesses had been spread by their age, and after a long lead they were all due at once.

A real sensor would mostly have left its first band within a minute, and then holds a wide one that does not push. So a real site that is first asked much later still has a first wave. None of this was run on many machines.

## The tail of first pushes

A million sensors then cost 8% more than at d92c87f0, in seconds 30 to 45. Replays of `utility` showed the same, and a bisection led here. Small `day` had not shown it.
Most feeders of a large grid are never asked about. Each of their loads still pushed once, whenever it left its first band, and that went on for minutes.

A first promise now pushes for 25 s, and 5 s more for each million sensors, since a larger site takes longer to start. A site that is first asked later than that has its first wave again.

| seconds 30 to 45, seed 8501, five servers | 50,000 sensors in ten partitions | 200,000 in four | kB/s there |
| --- | --- | --- | --- |
| d92c87f0 | 3,284 | 11,354 | 149 |
| pushing for 1,000 samples | 3,403 | 12,045 | 161 |
| **pushing while the site starts** | 3,302 | 11,202 | 145 |

The first ten seconds cost the same as before. On real processes, a million sensors at 3,000 queries a second fell from 45,400 to 40,700, in one pair of runs that were late in their cold start.
Three `site` cases moved by under 0.1% with a limit of 20 s. The other changes of the same commit, such as the cap on pushes, had no part in the rise.
