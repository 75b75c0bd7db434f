# Checking the release without an answering leader

A reader who wrote none of it checked 9869fc0 on one shared 32-core machine, with a load average of 10 to 25. No reply was wrong, stale,
backwards or late. Two faults of availability were fixed, and the checks marked below were repeated on 11350a2, which has both fixes.

| check | 9869fc0 | 11350a2 |
| --- | --- | --- |
| 32 outside cases of real sites' faults | 31 held | 32 held |
| [audit](../audit/README.md) with faults | 7 runs passed | 2 passed, and 2 more between the fixes |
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
