# A round waited for a sample from before a restart

**Found by** the simulation. Seed 1000103500310019 refused two queries on a healed site, and called a sound station silent for 2 s.

**A wrong guess.** The seed passed before the last cure of narrow links, so we suspected a process that waited for a lost acknowledgement. A trace of the link showed every frame acknowledged within 8 ms. That commit had only changed the seed's timing.

**Cause.** The station began a new incarnation while the queries were under way, and their round moved to the instant of its snapshot. But a station that starts afresh has read no device by then, and says with each first read that nothing is known of earlier times.
The round took that for a long run of missing samples, and probed for them. No reply could bring those, so it waited until its deadline, and then blamed a silence. Later queries were answered meanwhile.

So this needs no rare fault. It met any query whose instant fell between a restart of a station of real devices and its first read of one of them. In a scene with a line of eight meters, half of the queries in the first second were refused after 2 s.

**Fix.** A sensor that was first read after the instant has told all that it can, so the round moves past that read, as it does at a boundary between samples. It costs nothing, and saves the useless probes.

**Tests.** `TestQueryFromBeforeARestartedStationsFirstReadsIsAnswered` failed without it, on whole and divided sites. The seed is in `TestSeedsThatOnceFailed`.

**Why the station began anew.** The simulated network had delivered one server's message 2.3 s late, after that server's later ones. Its next message then seemed to prove that the station's clock had stood still. A real link keeps its order, so we left that alone.
