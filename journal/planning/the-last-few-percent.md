# The last few percent of field cost

Figures are sensor cost per second from `bracket replay`, one run each; runs with trivial changes differ by about 10 on `day`.
Most come from one quantity of seed 1 played alone. "Own" workloads are at scale 0.1 and 600 queries/s.

## The problem

`day` cost 0.69 to 0.72 of the best baseline, against an aim of 0.5. Vouches cannot fall ([why](shaping-promises.md#vouches)), so
we looked for what is left in the 3,500 that sensors cost: load 2,700, temperature 560 and voltage 240.

## How much there is to find

| check | result |
| --- | --- |
| Load with no latency, no probes, no new questions, one price for the whole run, and the accuracy filled exactly on average | 2,169 on `day` and 5,036 on the recordings, where the system paid 2,678 and 6,661 |
| The best band of any shape for a random walk with jumps, found numerically | 0 to 3% cheaper than a fixed band, and within 0.4% of the ramp that we already had |
| Jumps, which leave nearly any band | about 700 of the 2,169, by arithmetic |
| Leaving out the questions that are asked once | load 2,582, temperature 94, voltage 186 |

Half of the baseline's cost is about 2,450. The idealised load and the rest without new questions already add up to that. So the
aim is out of reach for promises of this kind, and what remains is control of the price, and foresight of new thresholds.

## What we tried

| idea | result | |
| --- | --- | --- |
| Expect new thresholds on numbers as round as the earlier ones | temperature 579, 576 and 448 on seeds 1 to 3 fell to 506, 506 and 393; recordings 2,092 to 2,060 | kept |
| Average the excess width over 6 samples before the price leans | load on the recordings 6,661 to 6,439; `day` unchanged | kept |
| With that, lean further and renew sooner | `day` load 2,678 to about 2,615 | dropped in the end |
| Let a sensor that serves a count follow its trend | `water` 417 to 388 | kept |
| Use a weak trend, shrunk towards zero, in place of none | idealised load 2,167 to 2,130, but `wind` 3,775 to 3,863 | dropped |
| Check that a renewal would really narrow the band | no gain once bands could follow trends | dropped |
| Expect 20 times as many new thresholds before seeing any | `day` temperature 523 to 455, but the recordings 2,051 to 2,269 | 4 times |

The sensitivity runs found the oscillation. Doubling the lean's power cost the recordings 18% and `day` nothing. Their sensors leave
their bands every few samples, so they follow a price at once, and renewals that one swing ordered arrived with the terms of the next.

A wrong turn: after tuning eight constants on `day` and the recordings, `water` cost a third more. The tuning had magnified an old
fault. A level that served both a count and an average got a fixed band, however steady its trend, and was probed again and again to
narrow it. We fixed that, and moved the constants halfway back.

## After losing the leader

Real servers, the load of `day` alone, one run each. In the six seconds after a kill, probes cost 14,200, where 300 a second is usual, and
pushes then stayed a quarter high. A new leader knows the profiles only of the sensors that have pushed, which are the restless ones. It made
those few absorb the whole sum's excess, so its price was three to four times too high. They now bear only their share, and for three
samples an acknowledgement leaves the sensor's terms alone. The same six seconds cost 3,500.

## Result

| workload | before | after |
| --- | --- | --- |
| `day`, seeds 1 and 2 | 3,507, 3,551 | 3,348, 3,421 |
| recordings | 9,766 | 9,542 |
| `storm`, all 90 s | 1,741 | 1,555 |
| `adhoc` | 36,098 | 36,010 |
| `tail` | 6,238 | 6,495 |
| `water`, `wind`, `utility` | 390, 930, 252 | 388, 929, 251 |
| `datacentre` | 377 | 397 |

`tail` and `datacentre` lost 4 and 5%, and we kept the change (`8568196`) because `day` is the usual load. That was a mistake: we had tried
`datacentre` only at a tenth of its size. At full size, where each sensor is in two sums that both lean and renew, it cost 14% more on seed 1
(4,934 to 5,627), and on seed 11 it lost to the best baseline, 3,929 to 3,757. Undoing one change at a time on seed 1:

| undone | sensor cost |
| --- | --- |
| leaning up to 2.5 times instead of 2 | 5,209 |
| renewing at 0.7 of a contact | 5,410 |
| the first fill and its steps | 5,491 |
| the profile's constants; following trends | 5,562; 5,604 |
| averaging the excess | 5,749 |
| the first two together (`1b767cc`, kept) | 5,018 |

We blamed the overlap, but the cause was [a list that was too short](where-the-cost-goes.md#sums-that-pushed-each-other-out).
`day` hardly noticed: 3,269, 3,390 and 3,190 on seeds 21 to 23 became 3,282, 3,373 and 3,233. The other ideas that lost were a few lines each,
and are not in the history.
