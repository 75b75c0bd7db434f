# Why losing a control centre made a run invalid

A run of `day` on 19 machines had five servers in centres of 2, 2 and 1, which were 10 ms apart. The first centre was cut off for 15 s.
The run had 1,419 extra refusals and 9 late replies, its worst class was 90% good, and its field cost was 15,900. The callers were those of `bench --plain`.
There were two guesses: that a caller loses 80 ms on the two silent servers, and that the other three cannot carry every field link.

**In replay, most of the refusals and over half of the cost come from later tries that carry no `age_ms`.** The plain caller only shortens `deadline_ms`,
so the server must prove a new instant in what time is left. The first half of this entry is the trace, and [the second](#mending-it) says what mended it.

## The same failure in replay

Replay gained centres, the silent loss of one, and a model of the plain caller. Each row is one run of `day`, with one seed, 100,000 sensors and 20 field processes:

    bracket replay --workload DIR --until 60s --servers 5 --centres a,a,b,b,c --round-trip 10ms --lose-centre a --plain

The cut lasts from 40 to 55 s, and refusals are counted from 40 to 58 s. No reply in any row was wrong, backwards or dropped a sensor. None was explained, so staleness was not judged.

| centres | round trip | caller | refusals | late | worst class | cost, 30–40 s | cost, 40–50 s | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a,a,b,b,c | 10 ms | plain | 923 | 0 | 92.80% | 15,589 | 22,849 | **no** |
| a,a,b,b,c | 0 | plain | 86 | 0 | 99.25% | 9,463 | 21,681 | yes |
| a,b,c,a,b | 10 ms | plain | 86 | 0 | 99.42% | 16,351 | 18,305 | yes |
| a,a,b,b,c | 10 ms | plain, with `spent_ms` and `age_ms` | 8 | 0 | 99.92% | 7,029 | 7,157 | yes |
| a,a,b,b,c | 10 ms | plain, with `spent_ms` alone | 1,401 | 0 | 88.16% | 27,985 | 41,966 | **no** |
| a,a,b,b,c | 10 ms | library | 4 | 0 | 99.92% | 6,844 | 7,241 | yes |
| a,a,b,b,c | 20 ms | library | 138 | 7 | 99.28% | 11,837 | 12,685 | **no** |
| a,b,c | 0 | library | 0 | 0 | 100% | 6,702 | 6,910 | yes |
| a,b,c | 10 ms | library | 34 | 0 | 99.68% | 7,075 | 7,476 | yes |
| a,b,c | 10 ms | plain | 262 | 0 | 98.39% | 15,243 | 14,605 | **no** |
| a,b,c | 20 ms | library | 207 | 11 | 98.76% | 12,858 | 12,778 | **no** |
| a,b,c | 20 ms | plain | 3,014 | 0 | 82.63% | 22,731 | 20,659 | **no** |

The fourth and fifth rows were edits of `tryNext` in `chaos/plain.go`: keep `DeadlineMs`, and set `SpentMs`, with or without `AgeMs`, to the time since the first try.

## The causes

**1. The third try is refused.** These are the 200 ms queries of the first row during the cut, by the try whose reply was taken.

| try | sent after | queries | refused, caller near the server | refused, caller near another centre |
| --- | --- | --- | --- | --- |
| first | 0 | 12,383 | 2 of 4,511 | 4 of 7,872 |
| second | 41 ms | 4,342 | 10 of 1,750 | 36 of 2,592 |
| third | 82 ms | 4,141 | 185 of 1,518 | 651 of 2,623 |

One caller in five begins at server 1, and so meets both silent servers. Its third try looks like a new query with a deadline of 118 ms.
The slowest blocker of those refusals has a median round trip of 113 ms, so no probe fits, and 93% of the refusals in the cut probed nothing.
The checker still owes an answer, since that sensor fits 200 ms. With `age_ms` the server may speak of the instant of the first try, whose evidence has come. Then 6 of 4,553 third tries were refused.

Listing the centres in turn removes the third try, but 76 second tries are still refused. That is valid, and above the aim of 50.

**2. The guess about three servers carrying every link is not needed.** First tries in the cut were refused 6 times in 12,383, against 3 in 12,579 before it.
Computing takes no time in replay, though. So load may still explain the real run's other 500 refusals and its 9 late replies, which replay did not show.

**3. Those tries double the cost, with no fault at all.** A plain caller also tries again whenever a healthy server takes over 40 ms. The second try asks for 159 ms, and the third for 118.
Before the cut there were 4,662 probes a second, against 445 with `spent_ms` and `age_ms`.

The first guess was that the shorter deadline itself does the harm, since `noteDemand` passes it to the policy and it gets a lane of its own. That was wrong.
Keeping the deadline and sending only `spent_ms` refuses half as many again, and nearly doubles the cost again. Presumably a shorter deadline at least teaches the policy to prepare for it. It is `age_ms` that helps.

**4. A centre's return costs more refusals than its loss.** With three servers 10 ms apart and a library, 25 of the 28 `too_slow` refusals came from the returning server, to queries sent 0.67 to 0.90 s after the cut ended.
So it takes queries before it can answer them as well as the others.
The dearest second from 50 to 60 s costs 20,945, against 9,430 from 40 to 50 s. Five servers showed no such burst. What that server lacks was not traced.

**5. At 20 ms, distance itself refuses.** With three servers and a library, 0.34% of the 200 ms queries were refused before the cut and 0.48% during it. The slowest blocker has a median round trip of 111 ms.
A caller near another centre was refused four times as often as one near its server, so a home centre for clients is the first thing to try. Station cost also rose, from 4,044 at 10 ms to 7,644.

With three servers, the 11 late replies are `no_server`. The five that were read had waited over 100 ms at the lost server when the cut began, and the caller needs 30 ms and three round trips to call a server silent.
The real client asks another server at the last moment, which the model does not. So check this with `bench` before changing anything.

## What the model leaves out

All simulated library callers share one opinion of each server's health, and take the servers in turn, where the real client picks one by the question.
Messages between machines that a cut stops are lost, where TCP would deliver them late. There is no jitter, and the real run had 1,200 field processes.

## Near servers

Clients and field processes now take `--near`, and so does replay. These are single runs of `day` for 60 s, with 20 ms between centres, library callers, and centre `a` cut off from 40 to 55 s.

| centres | near | bad refusals | late | worst class | cost, 30–40 s |
| --- | --- | --- | --- | --- | --- |
| a,b,c | no | 218 | 8 | 99.11% | 13,308 |
| a,b,c | yes | 123 | 13 | 99.20% | 7,945 |
| a,a,b,b,c | yes | 43 | 2 | 99.73% | 7,712 |

Staying near takes 40% off the cost. None of the three is valid. The late replies that were read are those of cause 5, which the model may overstate, and `bench` could not then add distance to check that.
The two preferences were not measured apart.

A list of addresses was chosen over measuring round trips, because a script's first query has nothing measured, and a busy near server must not seem far.

## Mending it

The plain caller, the checker and the fault stayed as they were. Each refusal was printed with the sensors that it still awaited: their lag, when their sample began, the doubt about their clock, and any probe.

### Where 20 ms turns into 60

We expected the refusals to be probes that no longer fitted, and planned to start rounds before their barrier, and to give the policy a shorter deadline. Neither was needed.
Nearly every refusal had probed nothing. It was waiting for the vouch of one station, for a sample that began up to 46 ms *after* the round's instant. That wait has four parts.

| part | at 20 ms | can it go? |
| --- | --- | --- |
| The station's clock may be ahead by the way out to it. | 0 to 22 ms | No. A server cannot know more than a message could have told it. |
| The server's own clock may have stood still for its witness's round trip. | 22 ms | Yes, with a nearer witness. |
| The vouch waits for the slowest of the station's 25 signals. | 60 to 110 ms | In part. A round needs only about six of those. |
| The vouch comes back, and a majority must hold it. | 11 to 33 ms | No. |

The stations of a lost centre have the worst of the first and last parts, 44 ms together. A plain caller's second try at a far server had 104 ms in all.

### The changes

These are single replays of `day` at a quarter of full size, with centres a,b,c 20 ms apart, `--near`, and centre a lost from 40 to 55 s. Each row takes one change out of the first five.

| | refusals, library | refusals, plain | plain valid |
| --- | --- | --- | --- |
| before | 77 | 652 | no |
| **the five changes** | **1** | **16** | yes |
| without a neighbour as witness | 11 | 108 | no |
| without overtime for plain callers | 1 | 93 | no |
| without last calls | 1 | 54 | no |
| without the wait of a server that returns | 17 | 24 | yes |
| with short rounds still hurrying every vouch | 4 | 20 | yes |

- **A neighbour as witness.** A server whose peers are all 15 ms away asks a near field process for the time, as a lone server does. That takes 20 ms off every reply, for a cost of about 70 a second at each such server.
  The check allows for the whole of its round trip, so nothing is assumed. A neighbour may add a loss only once in 5 s, and no more than the peers leave open, so a station with a wild clock cannot blind a server.
  We did not take the peers to be `Steady`, which is free, since a stop could then go unseen. In a divided site of 2, 2 and 1 servers, a partition has no near peer although its server has. It now borrows the site's, which took 153 refusals to 27.
- **Overtime for plain callers.** The engine stopped 35 ms before a 159 ms deadline, on top of the caller's whole round trip. Among distant servers it now waits 12 ms more for evidence that is on its way, and always leaves 20 ms.
- **Last calls.** A round that is about to run out of time has a station vouch at once for the signals that it has. The first form doubled the station cost for plain callers, from 1,209 to 2,217, since every third try made them, although none could be answered.
  Leaving those out gave 1,414. They replace the shorter patience that such rounds used to teach the stations for 15 s.
- **A server that returns waits 1.25 s.** This was cause 4. Its copy left 60 to 190 ms of doubt about each station's clock, until that station's next frame. It now says that it is not ready, and refuses as `no_quorum`, which a plain caller does not take as final.
- **The clients** keep a connection to the far servers, and ask one in time for its refusal to come back. That was the cause of the late replies: the Go client asked 20 ms before the deadline, which is the round trip. Python did not ask at all.
  Replay's library caller had also taken the far patience for a near server. Mending that model alone took the 77 to 64.

Five more ideas were tried at 24 ms, where the counts are larger. With none of them there were 66 refusals.

| idea | refusals | kept |
| --- | --- | --- |
| Do not move a round clear of a boundary if its vouches could then not come in time. | 39 | yes |
| Make last calls from 0.8 of the station's slowest lag, not from all of it. | 53 | yes |
| Give overtime for doubtful sensors too. | 63 | no |
| Make the last call 2 ms later. | 66 | no |
| That overtime, and a second last call for the follow-up. | 77 | no |

All of this applies only where the round trip to a majority is 8 ms or more, so replays of one centre did not change.

### On real processes

`bench` now plays the distance and the loss through relays. These are single runs of `day` on 32 quiet cores, with `--near`.

| relays | centres | round trip | caller | extra refusals | late | worst class | valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| in the sender | a,b,c | 20 ms | library | 27 | 0 | 99.77% | yes |
| in the sender | a,b,c | 20 ms | plain | 293 | 14 | 97.90% | no |
| in the sender | a,a,b,b,c | 20 ms | plain | 2,538 | 96 | 87.33% | no |
| in their own process | a,b,c | 20 ms | plain | 181 | 4 | 98.98% | no |
| in their own process | a,a,b,b,c | 20 ms | plain | 2,227 | 53 | 89.39% | no |
| in their own process | a,b,c,a,b | 10 ms | plain | 4 | 9 | 99.91% | no |
| and quick to open | a,b,c | 20 ms | plain | 125 | 0 | 99.13% | yes |
| and quick to open | a,a,b,b,c | 20 ms | plain | 1,883 | 17 | 88.72% | no |
| and the lost ones apart | a,a,b,b,c | 20 ms | plain | 2,017 | 0 | 88.35% | no |
| and the lost ones apart | a,b,c,a,b | 10 ms | plain | 8 | 0 | 99.89% | yes |

The first three rows lack the two ideas that were kept from the table above. The late replies went with three mends of the harness. The relays shared the sender's process.
Their delay left plain callers no time to open their connections before the run. And at the cut's end, the relays that delivered all they had held shared a process with the sound ones.
The machine was short of CPU in the last row but one.

In replay at full size, the library was valid at 20 ms on three seeds, with 13 to 18 refusals. Plain callers were valid on two of those three, with 82 to 122. With the two later ideas, the seed that had failed
and one other were both valid, with 48 and 58. A plain caller's second try is close to what physics allows there: it has 116 ms, of which the distance takes 44 and a slow signal 60 to 90.
At 10 ms the library's field cost was 7,656, against 7,387 in one centre. Plain callers pay about a third more at 10 ms than in one centre, since their later tries still probe. That was not mended.

### The return, on 20 machines

With 1,201 links and 10 ms between centres, the cut itself refused only 36 queries. But its end refused 2,950 over 7 s, at every server, and then stopped within a second.
The guesses were that stations went home too early, that sockets were still backing off, or that 2,400 handshakes were to blame. None fits a median reply of 177 ms everywhere, on machines that were not short of CPU.

A gateway's gap does fit. Three servers were carrying all the links, near the 10,000 messages a second at which a gap begins. A gap makes every vouch late, late vouches bring last calls, and those keep the gap open.
We replayed that at a quarter of the size, with the limit scaled down to match, and a pause of 0.4 s as the shock.

| | how long the gap lasted | refusals after the first second |
| --- | --- | --- |
| as it was | until the queries ended, 7 s later | 99 |
| no last call while there is a gap | 2 s | 2 |
| and terse links | just over 1 s | 0 |

With a limit that was a fifth higher, even the first row recovered in 2 s. So this shows that the loop exists, and not that it was the only cause.

The shock was probably the copy, since healthy servers gave `no_quorum` for 0.3 s as it began. Both returning servers ask the same peer, which sent up to 16 parts of 4,096 sensors in as many ticks.
Parts now leave 16 ms apart, and wait while a barrier is late. In a test where each takes 25 ms of its server's network, the longest wait of a beat fell from 186 ms to 50 or less.

The next two runs there, with larger servers, had no trouble at the return. Plain callers were valid, with 18 extra refusals. The library had 19, but one `no_server` at the cut.
A query sent 0.4 ms after that one had only a far server's last-moment refusal, so we take it that this one's came just too late. The client had left such a refusal about 5 ms of slack.
It now asks the far server once the interim refusal is 12 ms overdue, which leaves nearly 30.
