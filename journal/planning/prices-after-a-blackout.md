# Prices after a blackout

## The problem

One replay of a small `failover` cost 889 a second at d92c87f0, 1,089 from 044c243a on, and later 1,186. All of the excess was on loads, in the 20 s after the blackout: first more probes, and then twice the pushes.

We took that for a fault of the rules for crowds, and it was not. On four other seeds the build that had them was no dearer than the one before, and on seed 14 d92c87f0 had the same spike. The seed had only been lucky before.

## The cause

A trace of one sum's prices showed it. A policy that has just started has seen little demand and few profiles, so its first prices are near zero. It already left a sensor's terms alone when it acknowledged a push. But each probe carried the new prices, and the first second after a blackout has thousands of probes.

Those sensors gave up good bands for wide ones, and were probed again. The sum took those probes for a sign that width was dear, and went to nearly three times its settled price. Its members then held 279 of a budget of 476, and pushed too often for more than ten seconds.

## The fix

For its first 3 s, a policy's probes leave alone the terms of a sensor that holds a live promise. There are two exceptions. One is a sensor that this policy has already given terms, so a cold start is as it was. The other is a sensor whose promise must be renewed, which would otherwise be renewed in vain.

The time is fixed, and not three samples as it is for pushes, since a slow sensor would keep unsuitable terms for minutes. The policy also starts afresh after some edits, and the rule then holds too. That was not measured.

These are replays with three servers, at a tenth of the size and 300 queries a second. The excess is the cost from 90 to 120 s, less that from 60 to 90 s.

| seed | d92c87f0 | before | after |
| --- | --- | --- | --- |
| the first | 7,580 | 34,780 | 13,820 |
| 11 | 12,200 | 12,430 | 6,750 |
| 12 | 10,260 | 9,170 | 6,410 |
| 13 | 7,430 | 6,750 | 5,040 |
| 14 | 28,390 | 20,750 | 10,900 |
| 21 | 17,180 | 12,880 | 6,530 |
| 22 | 12,310 | 12,840 | 8,860 |
| 23 | 12,630 | 12,530 | 8,790 |
| 24 | 22,080 | 15,480 | 8,100 |

Seeds 21 to 24 were first run once the rule was settled. On them the excess is 0.50 of d92c87f0's, and the mean cost from 30 to 120 s is 0.90 of it. Every run was valid, and the answers differ from before by at most 8 in 36,000. Small `day`, `tail` and `adhoc` cost what they did.

## What else was tried, and what is left

- Holding back a sum's renewals during those 3 s changed nothing on five seeds.
- Two samples instead of three, for both pushes and probes, was cheaper on two seeds and dearer on two.
- The first seed still costs 953 a second, against 889 at d92c87f0, and its worst second is still twice as dear. As the servers return, sums with seconds to spare probe hundreds of sensors of which they have no evidence yet. We did not try making them wait.
- None of this was run at full size, or on real processes.
