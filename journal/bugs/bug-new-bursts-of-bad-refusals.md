# Bursts of bad refusals made faulty runs invalid

**The problem.** Of [200 faulty sites](../servers/making-up-at-the-last-moment.md#together-with-the-changes-for-calm-days), eight were not valid, where 2807d74 had seven. No reply was wrong.
Each run had a class of queries with over 1% bad refusals, and those came in bursts.

**The result.** Six of the eight had causes that could be fixed, and are now valid. The other two remain.

**Wrong guess.** We suspected the new waiting to save cost, since four of the runs had been valid under 2807d74. None of the causes below lies in that waiting.
On site 3046 both builds had six bad refusals in the same two seconds, and chance decided whether two fell in one class.

## The causes

A throwaway build printed the state of each sensor in a refusal's way, and a script set that beside the workload's faults.

| cause | seen in | fix | test |
| --- | --- | --- | --- |
| A silent sensor was not waited for in the first seconds of a sample, because its missing signal was taken as fresh news. But that signal may still be on its way. With a period of 5 s the last real news is then 5 s old, and the cut may be long over. | 3027, 3046, 3054 | It is waited for until its station could have told of that signal. | `TestSilentSensorWithRareSignalsIsWaitedForWhileItsNextMayBeOnItsWay` |
| A round trip of 7.8 s fits a deadline of 10 s, but one signal in six then takes over 5 s. The sensor was given up as unreachable, with half the time left. | 3080, 3089, 3092 | A deadline of 10 s or more waits for up to 8.7 s of silence. The sensor still stands at its limits from 5 s on. | `TestLongDeadlineWaitsForASignalThatTakesOverFiveSeconds` |
| After a slow spell, its last signals arrive behind the first quick ones. They made the link seem slow again. | 3089 | A station learns no delay from a signal that a far quicker one has overtaken. | `TestStragglerFromASlowSpellDoesNotMakeAQuickLinkSeemSlowAgain` |
| A server that returned from isolation brought old messages of processes that had since left it. Those processes then seemed 0.5 to 0.8 s away, and short deadlines were refused at once. | outside sites 7097 and 8063, which were valid | No round trip is learned from a link that was left. | `TestOldMessagesOverALinkThatWasLeftDoNotSlowTheRoundTrip` |

Each test failed before its fix. The first two fixes make some refusals later: one by about twice the sensor's delay and a quarter of a second, and the other by up to 3.7 s.

The long wait was 7 s at first. Site 3092 was valid with that, and then failed again when other changes drew other delays. One signal in a hundred outlasts 7 s, and under one in a thousand outlasts 8.7 s.

## The judgement

`judge.sh` replayed each site once, at a scale of 0.1 with three servers. Cells give 2807d74's figure, and then the new one.

| sites | cost, over 2807d74's | answered | bad refusals | not valid |
| --- | --- | --- | --- | --- |
| outside sites 7001 to 7100 | 0.82 | 86.91%, 86.90% | 18 to 18 | 2 to 2 |
| faulty seeds 3001 to 3060 | 0.94 | 85.69%, 85.73% | 17 to 0 | 1 to 0 |
| hard seeds 3061 to 3100 | 0.92 | 68.57%, 68.61% | 68 to 20 | 4 to 1 |
| those 200, which led to the fixes | 0.88 | | 103 to 38 | 7 to 3 |
| 60 new ones: hard seeds 4101 to 4130, and faulty seeds 4201 to 4230 | 0.94 | 75.70%, 75.75% | 41 to 27 | 3 to 1 |

The 200 ran with the wait of 7 s. The hard one that failed is 3092, which is valid with the longer wait, as 3080 and 3089 are. The others were not run again.
The fixes moved field cost by 0.3% at most in any of the three sets. No reply was wrong or late.
Hard site 3076 answered 0.50 points fewer queries than under 2807d74, which is just at the limit that we allow. No other of the 200 lost over 0.3.

## What is left

The outside sites gained nothing. They had 14 bad refusals before the fixes and 18 after, which we take for chance. These are the causes that we saw and did not fix.

- **A fault that begins too late to be seen.** On site 7039 two sensors slowed, and their signals were overdue only when no probe of the others would have fitted. Site 8018 has the same with a cut. [Only streaming could be sure of those answers](bug-44-refusals-beside-faults.md#what-is-left).
- **A fault that begins while a min is scouting.** On site 7005 many links slowed to three quarters of the deadline, 0.3 s into two queries. Only probing every contender at once would have answered them. A third refusal there, 5 s later, was not fully traced.
- **A late second plan.** On site 8014, two like queries shared one probe that left too late, and that made the run invalid. We did not trace why it was late.
- **One very late signal.** With one server, site 8206 was not valid because a healthy sensor's signal took over 2.3 times as long as usual, and three queries needed it. It was valid under 2807d74.
- **Deadlines of 10 s on hard site 4123,** which is the new one that failed, as it does under 2807d74. It was not traced. The likely cause is that evidence is kept for 5 s, so no probe that takes 7.8 s can be used.
- **A server that is lost near the end of a query's deadline.** The caller then gets only the physical limits, as `overloaded`. Those come singly.
- **A round that outlasts its evidence begins again,** and its refusal is loose if little time is left, as once on site 3090.
  We began to keep the earlier bounds, as a round that moves does, and dropped that unfinished. The kept reply would be seconds old, and its `sample_age_ms` and its count of unreachable sensors would have to be brought up to date.
- **Counts beside slowed sensors on site 3072** are refused with 2 s left, three or four in a row. It seems that a slow sensor's promise is found to have ended only when no probe fits.
