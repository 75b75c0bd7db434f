# An edit of one sensor refused queries about the rest of its station

**Found by** the benchmark of inventory changes under load.

**How it showed.** While one meter's limit was changed 16 times, a few queries of 150 ms about another meter, 40 ms away, were refused.

**Cause.** A station with other sensors is welcomed anew, which takes a round trip. Its clock and all its evidence were dropped meanwhile, so the waiting
queries had to move to a later instant and then probe, which is a second round trip.

**Fix.** The station's clock, and the last two samples of each unchanged sensor, are set aside. They are taken back with the snapshot, if that comes from the same
process and shows the same latest report. Using them any sooner would be wrong, since a server that is a moment behind may still acknowledge newer frames.
Keeping only the clock was tried first, and saved 1 refusal of 37.

**Test.** `TestEditOfOneSensorRefusesNothingAboutItsNeighbour`.

**Left.** A query that needs a probe just then still waits for the snapshot first, since sensors are named by their places in the list. So it takes two round trips.

A field process that restarts has no samples and no promises until it has read its devices and been probed. Nothing that the servers keep can shorten that,
and no answer is owed within 3 s of it. It was not measured again.
