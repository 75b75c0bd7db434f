# Faults at full size

**Problem.** Sites with `-faults` were valid in replay at a tenth of the size, and nearly never at full size on 8 cores. A run that is not valid has no cost to speak of.
At 8ea41db site 9 had 858 bad refusals and site 12 had 7,551, with 22 late replies.

Figures are single runs on 8 cores of a shared machine, unless they say otherwise. The same build gave site 9 from 282 to 858 bad refusals, so only large steps count.

## How we found the causes

Counters in the planner, printed each second, said how many parts were read and why. A second build printed every plan, and the first blocker of every refusal,
beside each refusal that the checker called bad. Full-size replays with that build told faults of logic from want of CPU.

With 5% of sensors cut, a server's planner went from 170 to 800 ms of work a second. It had 1,000 rounds in hand, not 150, and read 160,000 parts a second by the slow path, not 17,000.

## Less work

| change | result |
| --- | --- |
| Health is kept for each sensor, in two bytes. One silent sensor in twenty had put nearly every station on the slow path. A vouch no longer voids a part that had its samples (9bc425f) | site 9: 282 bad to 162. Work fell by only a tenth |
| A sensor that has just missed a signal or a probe is not waited for. Among thousands, some probe was always on its way, so every refusal had stayed until its deadline. Unreachable sensors are counted from marks, not by searching spans (83fe532) | rounds in hand from 900 to 280. Site 9: 43 bad. Site 12: 7,551 to 20 |
| A refusal visits only a part's blockers. A round older than 2.5 s is read again once a second, not at every look (cb17b7f) | not measured alone. The profile had given them 10 and 16% of the engine |
| A second try speaks of its first try's instant, up to 5 s back (7cf090e) | site 15, where a server pauses while 5% of sensors take 1.9 s: 24 bad to 5 |

The second row has a price. A query sent just before a cut ends used to be answered when it ended, and is now refused at once: on site 9, 25% were answered around the cut, not 28%.

We first gave a missed signal only 0.56 of the deadline. That is the tail of a prompt link by our usual factor, and was too short: a link that had just slowed
to 1,482 ms made site 13 invalid in replay. It now has 0.88 (8a2211a).

## Fewer probes

On site 14 the seconds in which a fault began or ended cost 200,000 to 280,000, against a usual 35,000, and made a third of the run's cost. They were also the seconds with bad refusals.
As a fault spreads or clears, the blockers' width passes through the accuracy, and making up for 95% of it takes a probe of nearly every sensor.
[We had judged](../planning/probing-no-more-than-is-owed.md#making-up-for-blockers) that guessing would refuse needlessly when one sensor fails alone. A guess that needs several stations does not.

| change, in replay | sensor cost |
| --- | --- |
| Sensors that were unreachable in the last 2 s still count at their limits | 0.98, over sites 13 to 24 at a tenth |
| And those yet to take a sample are taken to fail like those that have, less 1.5 standard deviations (e48b4cb) | 0.96 with the first; 12 bad refusals in all, against 14 |
| Others do not make up if their probes cannot leave in time, and a small round overtakes a probe that waits in a large plan (88cdc01) | site 29 at full size: 0.61, and its worst class from 99.12 to 99.75% |
| The same, only if blockers take over 85% of the accuracy (4a85020) | 1.04, 1.09, 1.00 and 1.02 of the row above, on sites 29, 14, 19 and 13 |

**Giving up on late probes was a mistake, and is removed.** Late probes bring narrower promises, and without them a frequent large sum is refused for the whole of a fault.
We saw that risk, found it on none of those four sites, and thought that the last row guarded against it. It then made [sites 39 and 41](../checking/the-release-side-by-side.md) invalid.
The saving had come from refusing answers that were owed. Overtaking stays.

| full-size replay, to the end of the fault | with the rule | without |
| --- | --- | --- |
| site 39: field cost; bad refusals | 91,812; 40, not valid | 100,895; 1 |
| site 41 | 31,210; 101, not valid | 57,651; 0 |

The guess was wrong on `market` at first: 85 bad refusals in replay, and a run that was not valid. Its batteries sample every 10 s, but a station that is cut off shows as soon as it is
asked about anything. Counting such stations as tried left 14.

We had also set the guess's caution on only twelve sites. Judging showed more bad refusals on 24 others, so we replayed sites 401 to 460 at a tenth.

| | sensor cost | bad refusals | runs not valid, of 60 |
| --- | --- | --- | --- |
| neither rule | 1 | 62 | 4 |
| only those lately unreachable | 0.992 | 57 | 4 |
| and the guess, less 2.5 standard deviations, which is what stays | 0.982 | 55 | 4 |
| and the guess, less 1.5 | 0.975 | 85 | 6 |

The four are the same sites in every row. Each has three or four bad replies in a class of 130 to 240: a probe in the tail of its round trip, or one sent to a link that had just slowed or been cut.

On site 14 one plan followed another in a single step, and the server stood still for 0.5 s. A follow-up plan took probes that could be in time only by luck,
and then planned around them. It now takes only those that it will count on.

## A test that had passed by luck

`TestUnevenLinksDoNotKeepAPartedProcessOffItsSpare` failed after the first change. Run on 60 seeds, the old code failed 18 and the new 30. Its links take up to 300 ms,
so a seventh of the sensors are in doubt between two samples. A probe of one of those brings two readings, and another plan was needed when there was no time.

| change | seeds that fail, of 60 |
| --- | --- |
| A follow-up plan leaves room for as much to go wrong again (948ab65) | 13 |
| And probes are put off only as the link's round trip allows (b7d77ca) | 15, or 13 with room left even when nothing is on its way |
| And sensors in doubt are probed last (7031b4a) | 5 |
| The same without the room, which is what stays (9a49e21) | 6 |

The test's own seed passes. One seed in ten still has a refusal in 10 s of such links.

## Twelve sites that we had not run

Sites 18 to 29 with `-faults`, at full size, four at a time on 8 cores each. The two commits took turns, one run a site. The machine's cores waited for its host for up to a fifth of the time.

| | 8ea41db | 7cf090e |
| --- | --- | --- |
| valid runs | 4 | 7 |
| bad refusals | 14,825 | 1,223 |
| late replies | 38 | 8, all in the same second on three sites |
| field cost | | 0.87 to 1.02 of the first |

Sites 19, 20, 25 and 29 were then used for the later changes above.

## What is left

- **Tens of thousands of small stations, with a server lost.** On sites 20 and 25 each of two servers applies every frame and plans half of the queries. The engine is then busy
  all the time, with a flat profile, and sheds queries of 200 ms.
- **`trip`.** Its sensors all sample at once, and in the swing after the loss about 100,000 contacts come together. Sampled every 50 ms, all 8 cores were busy for 0.7 s:
  1.8 core-seconds in the simulated field, and 0.95 in each server. Four runs had 113, 3,290, 3,517 and 8,020 bad refusals. Ordering the work, prefetching and pacing
  [had each helped](ordering-the-planners-work.md). Answering within 200 ms would take a third of today's CPU for a contact, or more cores.
