# A server could not rejoin over a long or thin link

**Found by** the check of upkeep.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a round trip of 210 ms, a restarted server was never ready. | It asked for a part of the evidence every 200 ms, and each repeat began the wait for a barrier again. | A repeat keeps its place. | `TestServerRejoinsOverALongLink` |
| At 20 Mbit/s it was sent 298 MB in a minute, and was never ready. | A part held up the beats behind it, so it gave its source up and began again. | Parts have their own connection. In case the two share a bottleneck, the wait before a repeat doubles, and so does the silence that a source is allowed. | `TestServerRejoinsOverAThinLink` |
| At 4 Mbit/s a return from a blackout took 50 s. | A snapshot was sent again if it did not cross at 10 MiB/s. | After a stall the leader asks what has arrived, and sends only the rest. | `TestLargeSnapshotCrossesAnyLinkAboutOnce` |
| SIGTERM waited 30 s for a founding's replay. | The replay was one job. | It is one for each entry, and [far shorter](bug-01-founding-replays-the-live-registry.md). | `TestFewProposalsFollowASnapshot` |

Smaller parts of evidence were considered, but a station's evidence cannot be divided.

**Over 2 Mbit/s that all connections share**, the attempt to break this saw a server of 10,000 sensors not ready after 45 s. We saw 31 s, and no end at 1 Mbit/s.
Counting each stream's bytes showed 2 MB of evidence sent as 7: the doubling wait still had each part sent four times. No wait suits every link, so the doubling is gone.
A repeated request now gets only a note, which travels behind the part. If the note arrives alone, the part was lost and is asked for anew.
The rejoin takes 12 s at 2 Mbit/s and 25 s at 1. At 0.5 the server could not serve before its restart either. `TestPartIsSentAgainOnlyIfItWasLost`.

**Cost.** A part that is lost takes one more round trip.

**A test that passed by luck.** The new messages moved the simulation's random draws, and `TestOthersDoNotMakeUpForAFaultThatIsStillSpreading` then took 45 probes where it allowed 40.
The code before broke that limit on 22 of 25 seeds, with up to 94. Naming transfers without a random draw did not restore the old run, and the old test still takes 45 on the later planner.
The test now takes the mean of 16 seeds and allows 66. That mean is 48 to 54, and 86 to 95 without the rule that it guards. Its limit is higher than before, and the planner does not meet the old one.
