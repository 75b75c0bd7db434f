# A standing result has an age only while a witness spans it

A server whose clock had stood still could wake cut off, meet one that had just started, and give it old results as new. [The first attempt](standing-through-members-and-stops.md#left) withheld such results, and was taken back because two seeds of 2,000 failed.

## The two seeds were older bugs

Neither came from the attempt, which had only changed the faults that each seed draws. Each now has a direct test that the earlier code fails.

- **649.** A lone server aged its results by a stop, but not the round that was under way. That round came in afterwards and looked new. A round is now aged by every loss since it began.
- **1029.** No clock was involved. A server that could not be briefed assumed a "no" at the start of its briefing. Two servers that still had the earlier list of members then agreed on a real "no", and one of them restarted. The assumed "no" is now dated when a majority of the present members began to wait.

## The rule

Evidence already had the rule, in `clock.Witnesses`: an age is bounded only by two clocks that each span all of it. The scheduler now feeds that type with the round trips of its own posts.
It trades results only with its witnesses, and a new peer becomes one once an older one has covered the time before it. If none does within a second, or no member could, all that the server holds may be of any age.
Such a result still cuts runs, but it is not shown, and no run counts on from it. A lone server's stops now take the same path.

| option | verdict |
| --- | --- |
| Doubt each result for each peer, and withhold it | The first attempt. The server that stood still goes on trusting its own results, and two servers are not covered. |
| Start afresh when no witness answers | Not built. A fresh start is a new peer to the others, so two servers would restart each other for ever. It also forgets noes. |
| Take any recent post of an older peer as proof | Not built. A post that is delayed by as long as the stop shows no stop. Only a round trip bounds the loss. |
| Age everything without limit when no witness answers | Chosen. |

## What failed on the way

These are failures of `TestNoAlarmDropsWhileMembersChange`, and all were needless refusals.

| seeds that failed | cause | change |
| --- | --- | --- |
| 16 of 200 | A removed server that went on posting became a lone server's first witness, and could cover nobody. | The first witness must be a member. |
| 6 of 240 | A cut-off server heard only a newcomer, which heard all the others. I had thought that this took two faults, but a join is no fault. | A post carries its sender's last round trips to the servers that the receiver does not hear. Two trips make one, so the old witness speaks through the newcomer. |
| 1 of 480 | A server was alone for 15 ms between two ticks, and never knew it. | The cluster counts such lists. |
| 2 of 1,800 | A restarted server waited a second for a witness that had just been removed. And a loss of 39 ms made a question due again, so two servers asked it at once. | Nobody waits for a server that is no member. Lost time does not move a question's turn. |

A later seed showed that a loss of 35 ms could date a peer's answer before the question that it answered. Such an order now goes by the echo, which lost time cannot change.

## The search

`TestNoRunSpansANoWhileClocksDriftAndStop` now restarts servers and changes members during a stop. That alone had found the bug in only 1 seed of 2,000.
So `TestNoOldResultLooksNewToServersThatMissedAStop` follows most stops by restarting some of the others and cutting off the rest. Wherever clocks stop, the judge also compares each result that a sound server shows with its true age.
The earlier code fails 56 of 300 seeds of the new search.

A first run of 5,000 seeds found two more. In 603294, a restarted server took the lone lists in its log for news, and forgot its witnesses. In 603375, two rounds were asked at once and servers showed different ones, so nobody confirmed a newcomer's. Word of a round that was asked within 0.3 s now confirms it.
The final code passes 5,004 new seeds, from 700001, of each of the seven random searches.

## The cost

- When one of two servers restarts, `for_ms` starts again. Before, it did so only if the restart took 2 s. No second clock spans that time.
- A new peer waits for one more round trip before it gets results. Posts go each tick meanwhile, and not each fourth.
- A post has two more clock readings, and one round trip for each server that its receiver does not hear.
- Over links that vary by 60 ms, results are now and then aged by up to about 0.1 s. CPU was not measured.

## Left

**Between one server and two.** A lone server's witness is the field, and the node stops listening to the field's clocks once it has a peer. So no witness spans the handover, in either direction. Evidence is given up there, which costs only a probe.
Giving up results would end every run at a planned change, which the manual promises not to do. So they are trusted, unless a new peer had already put them in doubt.
Seed 263 of 1,200 showed the price: a server woke from 5.8 s, became alone at once, and a run spanned the stop. The search now makes no server the only one between its stop and the first post that it hears.
The cure is to go on hearing the field until a peer has been covered, and to hear it before the last peer is removed. [That has since been done](the-field-spans-a-change-of-witnesses.md).

**Quick changes of members.** Seed 403771 has been traced. Each change withdraws every vote, and nothing is asked until a majority has been briefed again, which took 0.7 s over links of up to 60 ms.
Five changes each cut the last briefing short, so one question was not asked for 2.4 s, and its result ran out. `TestNoAlarmDropsWhenEachChangeCutsTheLastBriefingShort` plays those changes.
The earlier code fails 1 of its first 1,000 seeds (450) in that way. With posts each tick while servers meet, 1 of 5,004 fails (704554, not traced).
The waits are shorter, but they still add up. Seed 502176 of `TestNoAlarmDropsWhileMembersChange` fails, because an alarm comes late after several quick changes.
