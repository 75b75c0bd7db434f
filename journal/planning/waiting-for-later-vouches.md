# Waiting for later vouches

Figures are from `bracket replay` at scale 0.1, one run each, unless they say otherwise.

## The problem

Vouches were five sixths of field cost on `water`, and on sites with small stations. If no query waits they are near their floor.

## Options

**Shared instants** were not built. A query that may wait one period gains nothing from them, whereas a later vouch, which covers earlier samples
too, lets its station skip every other one. A later probe is shared in the same way. So a round keeps its instant, and only waits.

| step, alone | station cost | sensor cost |
| --- | --- | --- |
| choose each standing order by what it would lately have cost | 0.96 on site 50, and 0.99 to 1.00 on eight others | 1.00 |
| wait for a later vouch | 0.81 on site 45, 0.87 on site 48, 0.95 on `water` | 1.00 |
| vouch on multiples of the order's interval | 0.67 on `water`; 1.04 on site 50; `trip` asks for more | 1.00 |
| put a waiting round's probes off too | 1.00 | 0.98 on ten runs |
| have any sum wait for pushes on their way | 1.00 | 0.99 on those |
| remember 16 samples of needs and not 8 | 1.00 | 1.00 |

We expected `water` to gain from waiting. But its samples are 2 s apart and most of its deadlines are 2 or 3 s, so half of one seldom reaches the next
sample. Its waste was that stations vouched at the boundaries of both their periods. The first orders counted from the last vouch, which suits a script
that asks every other sample, but a server could not always predict them and asked too late. Multiples cured both. At full size, field cost fell
from 25,751 to 17,805, with the new policy too.

Two mistakes: a wait of three samples let a push end a promise that had never been vouched for, beyond what the push carries. And putting off the probes of
counts and mins made two more of seven fault sites invalid, when a link slowed during the wait. Leaving those out costs 1%.

## Is it worth it?

Waiting on, over off, on sites 61 to 72, fault sites 73 to 84 and the stories' seed 7. This was before counts and mins were left out.

| | sensor cost | station cost | field cost | valid, on and off | bad refusals, on and off |
| --- | --- | --- | --- | --- | --- |
| sites | 0.99 | 0.97 | 0.98 | 12, 12 | 4, 2 |
| fault sites | 0.98 | 0.94 | 0.97 | 11, 11 | 15, 8 |
| stories | 0.98 | 1.00 | 0.98 | 6, 6 | 7, 1 |

Reply times in ms, as means over the classes of the sites and stories:

| deadline | p50, off | p50, on | p99, off | p99, on |
| --- | --- | --- | --- | --- |
| 1,000 | 31 | 31 | 333 | 330 |
| 1,500 | 49 | 73 | 395 | 775 |
| 2,000 | 45 | 125 | 636 | 1,142 |
| 3,000 | 27 | 72 | 633 | 1,678 |
| 5,000 | 30 | 193 | 560 | 2,714 |

It is the default, since as many runs stayed valid. The gain is small on most sites, because one question with a short deadline keeps a station vouching for every sample.
