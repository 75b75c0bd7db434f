# A narrow link stopped almost all answers

**Found by** the tester of faults at the peak. The check of the open cases then measured it.

**How it showed.** With a field link of 110% of the site's need, 0 to 14% of queries were answered, and at 95, 80 and 50% almost none. At 150%, one stall of 1 s halved the answers for as long as the load lasted.

## Causes

A count of each kind of message in each second showed five. A link of 80% had a queue of 15 s within 6 s.

- **The field wrote whatever it had, whatever the link took.** A routine message has about 5 bytes of its own beside 6 of news, and 66 to 88 more in a packet. Nothing joined them.
- **A queue looked like a cut.** Processes were called to other servers. A new connection spells out each station's name and clock, which takes 3 s of the usual traffic.
  If the frames were over a second old, every station also sent a snapshot, which takes 30 s of it.
- **Every late vouch was asked for,** and each request got a frame of its own.
- **Capping pushes made it worse.** Any plan that was cut counted as large, and any large plan widened the bands. Ordinary sums then probed in each sample what had pushed in every third,
  so they were cut again. That kept a real link of 110% full, with a short queue and 22% of sums answered.
- **A small partition never counted as loaded,** since the least load was that of a whole site, and left out vouches.

## The fix

`station/turns.go` and `station/ration.go` have it. The queue now stands in the field process, where frames can be joined and put in order.

| change | what it does |
| --- | --- |
| A stalled link gets joined messages after 250 ms, and none a second later. | A stall of any length leaves about a second's traffic in the link. |
| For a minute after a queue of 100 ms, a process waits for each answer. | A queue holds one message of each process, and messages grow until they fit. The servers ask for that by a gap, which old processes obey too. |
| On a full link, messages are cut to a queue of 70 ms. | The same stations always go first, since a sum needs all of its stations in time. An eighth goes round the rest. |
| Old frames are sent again, if that is cheaper than a snapshot. A process that still hears its server pings before it moves. | A queue causes few moves, and those cause no snapshots. |
| A vouch that is on its way answers a request for it. | |
| Only a plan that is really large widens bands. | The rule that did so after any lasting queue is gone. |

These are the shares answered in a simulation of `utility`, on a link that counts no headers. That is the harder case, since joining then saves least.

| link, as a share of the need | before | waiting for answers | and no cap on pushes | and rations |
| --- | --- | --- | --- | --- |
| 80% | 0 | 55% | 100% | 100% |
| 60% | | 55% | 95% | 95% |
| 40 to 45% | 0 | 0 | 1% | 45% |

These are real processes at full size, on a quiet machine of 32 cores, behind a relay that counts no headers. The site needed 53 to 55 kB/s, and the relay carried all that it allowed whenever it had a queue.
The old code had one run, and the new three. Turns then lasted 20 s, and the last three fixes below had yet to be made. No reply was wrong.

| link | before | after |
| --- | --- | --- |
| 110% | 30% | 91, 100 and 100% |
| 95% | 0 | 90, 99 and 100% |
| 80% | 0 | 93, 94 and 95% |
| 50% | 0 | 19% each time |
| 150%, from 30 s after a stall of 1 s | 54% | 100% each time, and 98% from 5 s after it |

**Tests.** `TestAnswersFallNoFasterThanTheLinkNarrows`, `TestSiteRecoversFromAStallOfALinkThatIsJustWideEnough`, `TestSearchOfShortfalls`, and those of `turns_test.go` and `ration_test.go`.

## What it cost

- Replays of `day` are the same to the last contact. `tail` answers as many, and its mean cost was 0.8% higher on one seed. `failover` was 3% cheaper.
- Waiting adds up to one passage of the queue. A link that only counts reports, and is nearly full, answers about 2 points fewer. So a probe's reply may join a queue of up to 100 ms.
- A station that is left out for 5 s counts as unreachable. Before, every station was as late.
- A longer route, or a link that turns uneven, is rationed until it has been told from a queue. That took 4 s after a rise of 400 ms, in which 20% were answered and not 50%, and 8 s for delays of up to 800 ms.

## What a tester then found

Each was new with the fix, and was shown on real processes.

| find | cause | fix |
| --- | --- | --- |
| A wide link with up to 80 ms of jitter refused 6%, and not 2%. | It seemed narrow, and took turns for good. | Turns need a queue of 100 ms. `TestSlightlyUnevenLinkTakesNoTurnsForLong` |
| A meter that died as its link was cut did not count as unreachable for 4 s after the repair. | An old frame was sent again, with its silence as short as it had been. | `TestFrameThatIsSentAgainCountsASilenceFromItsStart` |
| A wide link that became distant and uneven refused 30%. | It was rationed, and nothing noticed that the delay stayed. | The process tries larger messages. `TestRationIsLiftedIfLargerMessagesAddNoDelay` |
| Stalls of only the way back refused 9%, and not 2%. | The process fell silent after 250 ms. | It goes on for a second more. |

One seed of a division also took 13 s and not 8, as one in six had before. Spares answered pings during the first wave, and each move sent its replies again. A process now stays while that wave is on its way.

## Wrong guesses, and what failed

- **That vouches must be shed, and that `pushShare` must rise again.** Vouches are a quarter of the bytes. Bands widen only at a sensor's next push, so a cap took 25 s to save two thirds of the pushes, and as long to undo.
- **The gauge took the rationed queue for the link's own delay,** or its noise for jitter, and then let it grow by as much again. So a process says that it rations, for as long as that keeps the queue short.
- **Timing a link by its first ping.** That had waited for the servers to start, so a process kept many messages on their way.
- **Rationing only after a long queue had lasted,** for 2 s or for eight messages, and trying without it every 30 s. A queue that grows slowly is steady enough to be taken for the link's own delay first, and then nothing was answered.
- **Telling an uneven link by the mean change of its waits.** A single process's messages differ as much in size. Only large and sudden falls count now.
  Excusing those that a message's size explains helped one process at 15 kbit/s, from 3 to 17%, but halved the answers on uneven links.

## What is left

A ration is at least 64 bytes, or headers would take the link. Where that much from each process and partition makes a long queue, short deadlines fail for all.
A link of a third of the need, at 12 kbit/s, answered 20%. So did one of half the need with 24 routes, at 48 kbit/s.
The real site at half of its need answered 19%, where the simulation answers about half. The queue was short there, and why so few queries had all their stations was not traced.
Turns end after a minute, and a link that still needs them then loses a second or two. Prolonging them whenever the queue returned kept an uneven link in turns for good.
A real station of 400 fed meters on 8 kbit/s, which is three quarters of its need, answers a tenth. Counting its rows as load changed nothing.
The first wave of exact questions, when only some processes are behind the link, is much as it was: jam 156 answers 40% and not 36%. A window for each process is the next thing to try.
One process alone on 15 kbit/s seems uneven, is not rationed, and answers almost nothing until the link has room again.
