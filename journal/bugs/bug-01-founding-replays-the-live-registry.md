# A founding showed readers every old state of the registry

**Found by** the checks of the evidence, the operator's tools and the guards.

**How it showed.** After a 3 s cut between all servers, a sum of 450 was answered as [50, 50]. After a blackout a revoked token downloaded a backup,
and backups lacked confirmed changes. With 100,000 sensors and 120 edits the return took 18 s, and SIGTERM waited for it.

**Cause.** The founder made its first snapshot by replaying its log through the live registry, which published each step and built a catalog and a store for it.
The simulation looked at a server's state only when it began to lead.

**Fix.** The log is replayed into a scratch state machine, and the result is installed once, if the founding still stands. Each entry is a job of its own, so a server that is stopping leaves the rest.
A snapshot is also taken every 32 changes, which bounds the replay.

**Tests.** The simulation now checks every state that a server shows: it may lack no proposal that it has shown before, or that had succeeded when its process started.
`TestReadersNeverSeeAFoundingsReplay` and `TestChaos` fail on that without the fix. `TestFewProposalsFollowASnapshot` covers the bound.

**Cost.** A founder decodes the state twice, and every 32nd change rewrites the log file.
