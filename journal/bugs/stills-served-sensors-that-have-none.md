# Stills served sensors that have none

**Found by** the checks of the engine and of the core's record. None took a fault.

**How it showed.**

- A feeder had one periodic meter and one that is read on demand. With an age of 5 s and a deadline of 300 ms, half its sums were refused. With no age, none was.
- Six queries with an age took 13 reads of a when-asked meter, and nine came while no query was open.
- One in eight hurried queries with an age took 250 to 760 ms.

**Cause.** A question went to the latest still if any of its sensors was periodic. A read that is made now says little or nothing of that instant, so the round failed after a round trip, and left no time for a fresh one. Every recurring question was gathered at each still, whatever its sensors. And the wait for a still that is near did not look at `hurry`.

**Fix.** A question now knows whether all its sensors are periodic. Only such a one is gathered, or sent to a still. Any other looks back, and then goes on as if it had no age. `stills.Awaited` itself declines to wait for a hurried query, so both of its callers do.

**Deleted:** the coordinator's working out of this from its partitions' reports.

**What we did not do.** A gathering could read just the periodic sensors of a mixed question. It would then aim at an accuracy that the others may put out of reach, and we saw no simple rule for that.

**Cost.** A question that mixes periodic sensors with others loses the saving of stills, and costs what it would with no age.

**Tests.** `TestAgeBringsNoRefusalAndNoRead` asks each question with and without an age. The other is `TestHurriedQueryDoesNotWaitForTheNextStill`.
