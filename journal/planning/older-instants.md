# Older instants

A query with `max_age_ms` may speak of an instant before it was sent. The question was how to turn that into speed and field cost, with promises 3 to 5 unchanged.

Figures are field cost over that of the same queries when fresh, in three-server replays at a scale of 0.1, one run each, with every query at 5 s.

| step | `day` | site 4321 | 4322 | 4323 | |
| --- | --- | --- | --- | --- | --- |
| look back to evidence that is in hand | 1.01 | 0.95 | 0.98 | 0.89 | kept: 93% of `day` within 10 ms |
| gather recurring questions every 5 s, as fresh queries | 0.94 | 0.77 | 1.34 | 0.96 | pushes widen the still, the misses are fresh, and those ask for more pushes |
| that, and the misses tell the policy nothing | 0.99 | 0.69 | 1.44 | 1.09 | a miss with 200 ms probes its whole feeder |
| a miss has a round at the still, whose probes ask about that sample alone | 0.75 | 0.50 | 1.26 | 0.71 | kept |
| no pushes for demand at stills, and a second to gather in | 0.75 | 0.47 | 0.92 | 0.59 | kept |
| a still every 4.5 s, which lasts for 5 | 0.61 | 0.43 | 0.93 | 0.64 | kept: `day` went from 95.7 to 99.5% within 10 ms |
| every 4.75 s, or every 4 s | 1.03, 0.68 | 0.48, – | 1.03, 0.91 | 0.62, – | not kept |
| servers gather 15 ms apart | no change | | | | not kept |

## Why each rule is there

**Every round has its barrier.** A cache of replies would be quicker by a millisecond or two, and would break promise 4 between servers. A cut-off server refuses.

**No instant is over 5 s old.** Promise 5 has a sensor at its limits once it is unreachable, so the sensors must be heard that often anyway. The first study reached 282 a second on `day` at 15 s, against our 500, with instants that old.

**Only an answer may be old.** The first rounds at a still could refuse, and the checker was relaxed to match. The contract says that a query which no earlier instant answers is a fresh one, so both were put back. A query leaves the still in time for a fresh round.

**A probe about a still asks for nothing later.** Any later reading widens that still for every question, by promise 3. The sensor ignores the request if it has reported since, or has had a bad reading or broken its rate. Its report then ends before the latest vouch, which a server of level 1 would misread. So stills wait for level 2.

**The next still is gathered while the last is valid.** With 5 s between them, the callers who came during a gathering planned their own probes in haste. That cost more than a tenth more stills do.

**A replica keeps its first dating of a coordinator's instant.** Each later dating is wider by the clocks' drift, and would need samples that nobody had gathered.

## What is left

This is as it stood before [the field kept to the stills](the-field-keeps-to-stills.md). The aims were 0.45 on `day`, 0.60 on other sites, and 1.02 for any mix. Only the last is met, and not under faults.

- On `day`, 50 of the 500 are requests for vouches. A standing order in step with the stills would save those. It needs a phase in the order, and would still leave about 0.55.
- On sites with exact questions about restless sensors, a still reads most sensors whatever is done.
- A fresh query spoils the still for its sensors, and the bands that suit stills are too wide for it. Going back to stills 2.5 s after the last fresh query made mixes cost up to 1.10, and one faulty site 1.50. Waiting 15 s made those 1.03 and 1.07. Another faulty site still costs 1.25.
- One later report spoils a still for an exact question, and its fresh probes then spoil the rest. A scene of 20 restless meters lost much of the saving on 4 seeds of 8, after a start in partitions or with a still at a boundary between samples. Asking about the past whenever a probe might cross a boundary changed nothing.
- Stills follow the clock of the lowest server that is heard, so its restart moves them.

## Wrong guesses

- That fresh queries could gather a still. Their demand has sensors push, and each push widens it.
- That a query's own sensors decide whether an edit rules out an instant. The seeded search found a coordinator answering from before an edit that had spared them.
