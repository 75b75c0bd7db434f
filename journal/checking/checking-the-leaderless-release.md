# Checking the release without an answering leader

A reader who wrote none of it checked 9869fc0 on one shared 32-core machine, with a load average of 10 to 25. No reply was wrong, stale,
backwards or late. Two faults of availability were fixed, and the checks marked below were repeated on 11350a2, which has both fixes.

| check | 9869fc0 | 11350a2 |
| --- | --- | --- |
| 32 outside cases of real sites' faults | 31 held | 32 held |
| [audit](../../audit/README.md) with faults | 7 runs passed | 2 passed, and 2 more between the fixes |
| random-fault simulation | 1 of 5,500 seeds failed, from 100001 | none of 3,000, from 200001, nor of a third as many with on-demand sensors |
| planted bugs | 24 of 24 caught | 24 of 24 |
| upgrade from df31a54 | passed | passed |
| quick start and package | passed, but see below | not repeated |

The audited runs were `soak` and `site` with new seeds: 5,000 sensors (10,000 in one), 300 or 500 queries/s, 2 minutes. Five used the Go client and five plain HTTP.
The other was `operations.sh`, over TLS. Servers were killed, paused, isolated, wiped, rewound, drained and blacked out. At most 5 of 45,211 refusals and answers were not good.
Nothing here was audited at full size or on separate machines.

The upgrade followed the changelog, with 1,000 sensors over TLS. Every cell of the inventory, a mark of service, two tokens and a revocation survived on the old disks,
again after SIGKILL, and in a restore of the old backup. The old `query`, `watch`, `status`, `refusals`, `backup` and `sensor` worked against the new servers.
The old server refused a new disk and a new backup by name, and took the old backup on empty folders.

## What failed

**Two copies of a station could leave it unanswered for as long as both ran** (seed 102094). They got the same incarnation, because the first one's snapshot was lost.
The process's key breaks such a tie, and the first ranked higher. But the gateway compared only incarnations, and told it to resend the other's frames, which it never had.
It is now asked for a snapshot. Replies stayed true, as refusals.

**A question that the limits settle was refused for 5 s after a start, while its station was absent.** The refusal said `too_slow`, with 0 to 7 for an accuracy of 9.
This came from acd0fe9, which holds back such questions so that a meter above its `max` cannot give a wrong verdict. Reverting that would bring the verdict back.
A refusal carries the same interval as an answer, so now only decisions wait for an absent station.

**`TestFieldThatIsPartedFromItsServerMoves` proved less than its name.** d30c879 had replaced "some query is refused" by "another server has most stations".
Silent stations are not counted, so that also holds when nothing moves. The test now requires every station to be in step at another server.

| planted fault | after d30c879 | now |
| --- | --- | --- |
| no process moves | caught, but only by the refusals | caught |
| each moves after 1 s | caught | caught |
| one of the two parted processes never moves | missed, since the question can spare a meter | caught |

**`make test` failed on a fresh clone** at 5be6905, in `TestSensorListChangeKeepsUnchangedSensors`, every time. Its mock server gave incarnations that a station now ignores.
f289a2f mends the mock. There it passes, in a clone with nothing beside it.

## Left as it is

The README's first question was refused in 3 of 3 tries when asked within a second of "ready", and answered in 2 of 2 after 3 s. It must probe about 45,000 sensors.
Two of those refusals gave the reason `unreachable` with no sensor unreachable, where `too_slow` would mislead less.

The package was unpacked and run, but its install scripts and unit were not run by hand.

## The last check

Another reader who wrote none of it repeated the check on one shared 32-core machine. Each later commit holds fixes of what the one before showed.
No reply of real processes was wrong, stale, backwards or dropped. Some were late, and one simulated reply rested on samples from before its query.

| check | 042e15e | 016edd1 | 22f04c3 | 77bee99 |
| --- | --- | --- | --- | --- |
| audited runs that passed | 7 of 9 | 11 of 11 | 8 of 11 | 5 of 7, then 2 of 2 repeats |
| of those, at 100,000 sensors on 8 cores | 0 of 1 | 2 of 2 | 1 of 2 | 2 of 2, and 1 repeat |
| simulation seeds that failed | 1 of 9,100 | 1 of 14,000 | 0 of 21,000 | |
| replays of `site --faults` that were valid | 11 of 12 | 23 of 24 | 24 of the same 24 | |
| outside cases that held | 23 of 23 | 32 of 32 | 32 of 32 | 32 of 32 |
| planted bugs caught | | 30 of 30 | 30 of 30 | |
| `make test` on 2 cores, in a clone alone | | 1 test failed | passed | passed |
| upgrade from df31a54, quick start, package | passed, but for the import | passed | passed | |

77bee99 changes only the Go client, so its runs use that, on the seeds of 22f04c3. The other sets have new seeds, and use both the Go client and plain HTTP.
They hold `operations.sh`, two of five servers lost at once, readings that leave their limits and return, and a plain caller that holds back half its queries and sends `age_ms`.
The small runs had 5,000 sensors, and 2 to 4 cores for all their processes. The model of replication passed 5,000 random walks of each kind.
Its deep search was stopped after 15 minutes, with no fault in the three bounds that it had finished.

### Fixed

**The random-fault simulation never sent a second try**, so `age_ms` was untested there. It does now. The first version of that change sent them all with no age, which only a planted bug showed.

**A loss of time that showed in two parts was half missed** (seed 732767). A server was suspended for 1.1 s while cut off. The first beat that it then read told of 0.62 s.
That peer's clock was widened for the same loss again, which hid the other 0.48 s. The next round trip is now tested against the clock as it was before that widening.

**An on-demand sensor that had once read badly could block a min or max** after it had recovered (seed 2000002907). It tied with sensors that were not yet probed, and so was not read again.

**The Go client's own refusals were late as servers came back from a blackout.** The first server back is handed every waiting query, and can only refuse.
Since bcb8ee6 the client waited for it until 10 ms before the deadline, and not 50. Our first guess was the servers' taking of their heap, but runs without that were as late.

| late replies of 13,020, with all processes on | df31a54 | before | after |
| --- | --- | --- | --- |
| 2 cores | 0, 0, 0 | 44, 18, 23 | 6, 1, 0 |
| 4 cores | | 2, 2, 5 | 0, 0, 0 |

**The manual's `go get` failed** behind a proxy that gives status 400 for an unknown module. It now uses `go mod tidy`, which does not ask for that name.

**Two checks asked for more than the product gives.** `TestVouchesAreChargedToTheQuestionThatNeedsThem` could look before every server had written its record, and now waits for more.
The audit required an explanation in an `overloaded` refusal, which a fallback does not have. The manual now says so, and the audit still judges its bounds. Nobody else has read these two changes.

### Not fixed

**Replies are still late when the caller's machine is short of CPU.** On 77bee99, with the whole machine busy and freezes of up to 40 ms, the blackout above made 18 late on 2 cores,
and `operations.sh` on 2 cores had 4. The latter passed when repeated on a quieter machine. At full size the plain caller's own refusal was once 0.4 ms late, as three servers started on its cores.

**A link that slows while a sum waits can make a run invalid.** In `site --faults`, seeds 9113 and 9205 at scale 0.05 and 300 queries/s, a station's round trip rose to 2 or 3 s.
Three and two sums with 5 s deadlines were refused, which left their classes 98.9% and 98.8% good. With `hurry` on that question both are valid.
[Waiting](../planning/waiting-for-later-vouches.md) saves 2 to 3% of field cost.

One run that held queries back for up to 60% of their deadlines had a class that was 98.9% good.
The simulation encodes each link message afresh, so only the real runs and `internal/model/wire`'s tests cover the coding against a sensor's last contact.
The Python client was installed from a git URL with a local `setuptools`, and the package's install scripts were not run by hand.
