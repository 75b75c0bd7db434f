# Bug 12: answers went back to an older reading

**Found by** the check of the evidence, and the check of the suspects.

**How it showed.** A meter with a long period read 10. A second copy of its station read 90, and ended. The answer went from [90, 90] back to [10, 10].
So it did when the meter was moved to a spare station and back while its own was cut off, and when a server's restart handed the station to its displaced copy.

**Cause.** Each process takes its own samples of a real device, and nothing orders those of two. A station that came back offered the sample that it still held.
Equal digests of its sensors were taken to mean that nothing had happened.

**Fix.** A station of real devices drops its samples and reads afresh whenever another process may have spoken for them:

- when it is welcomed after being displaced
- in a new generation, since the servers have forgotten any second copy
- when it has missed a roster. The registry counts for each station the changes that gave it other sensors, and the count is part of its digest.

A reading that was out of range stays known until the new read.

**Tests.** `TestRealSensorsAreReadAfreshWhenAnotherProcessMayHaveSpokenForThem` and `TestSensorThatIsMovedBackLeavesItsStationsWithOtherRosters`.

**Cost.** After a blackout each device is read once more, and its sensors stand at their limits until then. Simulated sensors take their own samples, and are as they were.

**Tried on paper.** Reading afresh at every welcome would re-read a whole station for each edit. Having each server note that a station had missed a list fails because servers take a new inventory
at different points among the frames, and would then disagree about a digest for good.

**What the attempt to break it found.** A station was paused, and an edit's welcome waited in its socket. A standby was given the same incarnation, read 90, and ended.
The first woke, won the tie by its key half the time, and had never been told that it was displaced. A process that asks for a station now gets a number well above any welcome
that is on its way to the holder, and a process that has lost the station gets none. `TestNewcomerOutranksAWelcomeThatTheHolderHasYetToRead` shows it.

**The last window.** A new copy read its devices just before its snapshot displaced the old one, so a later read of the old one could still be acknowledged.
A station of real devices that starts, or reads afresh, now leaves them alone until its first order, which shows that its snapshot has been applied.
Its first samples come one round trip later. `TestNewStationReadsItsDevicesOnlyOnceItHasDisplacedAnyRival` shows it.
