# Healthy devices went unread

**Found by** the two checks of the connectors.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A dead RTU silenced the other behind its gateway | Each timeout took 15 s, hung up and was repeated | The connection is kept, and the dead one rests as a Modbus unit does | `TestDeadRTUBehindAGatewayTakesATenthOfTheLineAndReturns` |
| An ignored block starved its meter | Any answer cleared the unit's failure | Blocks rest too | `TestIgnoredBlockTakesATenthOfTheLineAndReturns` |
| A passing exception 4 split a request for 10 minutes, and BadTooManyOperations for a session | Refusals were believed for a fixed time | Each is believed for as long as it has lasted, from 10 s to 10 minutes | `TestPassingExceptionSplitsNoRequestForLong`, `TestOPCUAReadsGrowAgainAfterAPassingLimit` |
| Checks paused a station for up to 15 minutes | The guard took them for a SCADA | They take turns by the line's lock, which names the last user | `TestChecksCostTheStationNoPause` |
| An RTU that closes idle connections was given up | The same guard | After two closes at the same idle time, the station sends test frames at half of it | `TestLimitOnIdlenessIsToldFromAPunctualSCADA` |
| A dead controller or an undecodable node lost the other nodes | They shared a read, which was repeated whole | A failed read is halved, and the nodes at fault are read apart, with rests | `TestOPCUANodesThatSpoilAReadAreReadApart` |
| A gateway one reply behind was never reconnected | Skipped replies counted as life | Only awaited ones do | `TestConnectionThatIsOneReplyBehindIsReplaced` |
| A 10 s heartbeat was called frozen at a period of 20 s | It was watched for only 3 s | It is watched for `heartbeat_ms` | `TestSlowHeartbeatIsWatchedUntilItBeats` |

**Rejected.** Not counting closes that come after a steady idle time: a SCADA with a fixed delay for reconnecting looks the same, and would be
displaced for ever. Test frames tell the two apart. A short wait for every RTU beside a quick one made `check` fail a healthy slow one, so only a failing one gets it.

**Cost.** 12 bytes for each test frame, only to such RTUs. A standing limit on a read's size is tried seven more times in its first 10 minutes.
`bracket check` waits up to `heartbeat_ms` for a heartbeat that stands still.

Fuzzing the frames found that an interrogation's mirror with a data cause was gathered as data. It could only have made a point at address 0 unknown.

## A suspended check kept the line

**Found by** reading the fix. A check that was stopped with Ctrl-Z during its turn kept the lock, and the station read nothing on that line until it went on.

**Fix.** The lock is a lease (`lease.go`). Its holder touches the file twice a second, and a station deletes one that has stood still for 2 s.
A process sees that it still holds the lease before each serial request, after recording that request as owed, and again before it believes a reply.
`TestSuspendedCheckLosesItsTurn` and `TestProcessThatLostItsTurnAsksAgain` show it.

**Rejected.** Catching SIGTSTP would miss SIGSTOP and a frozen container.

**Cost.** The station still loses 2 s. A check of an earlier release touches nothing, so one of its turns that takes longer is cut short.

## A slow heartbeat made samples late

**How it showed.** Beside a 10 s heartbeat, a meter with a period of 20 s was unreachable for part of each period, but only after some starts.

**Cause.** A change since the last period proves no recent beat, so each read waited for the next one. Periods count from the station's start, so that wait was the same in
every period of a run, and anything from 0 to 10 s. Above 5 s the sample was overdue. The case assumed that periods count from the machine's boot, which hid this.

**Fix.** `Reader.Prepare` reads ahead, one `heartbeat_ms` before the period and then at half the time that is left, until a recent enough beat is proven.
`TestSampleDoesNotWaitForASlowHeartbeat` tries ten phases, with counters and toggles.

**Cost.** A few reads that give no sample, where the period and `heartbeat_ms` both exceed 3 s. They replace up to 13 reads of the heartbeat during the wait.

## A dead controller still took its neighbours with it

**Found by** a later check of the connectors. The healthy nodes were answered in 0% of queries in each of these.

| how it showed | cause | fix |
| --- | --- | --- |
| asyncua faults a whole read for one node's BadNoCommunication | Only two kinds of failure were halved | Any refusal is, if the session still gives the list of namespaces |
| The server waits, and then gives an old value as good | Only a bad status set a node apart | Any unknown node of a slow read is set apart |
| 20 of 40 nodes hold a read for over `--wait` | Halving made 39 timeouts in a row, the dead half first | Halves beside healthy nodes go first and then the largest, a half waits four times what the whole took, and after three timeouts in a row halves rest too |

They are now answered in 100%, 89% and 88%. `TestOPCUANodesThatSpoilAReadAreReadApart` has all three.

**Cost.** One more read after a refusal. Healthy nodes that lie among many dead ones are found later, since the search rests.

## A repaired node waited for each dead one's turn

**Found by** the same check. Beside a dead controller with 32 nodes, a repaired one's node was still unknown after 65 s. A round took 330 s at a `--wait` of 1 s.

**Cause.** Each try tests one node and earns a rest of nine times its cost, and the nodes took turns one by one.

**Fix.** A controller's nodes die and return together, and their names tend to begin alike. Every other try now goes down the tree of names by the branch that failed longest ago
(`opcuascout.go`), and after a success the likest name goes next. `TestOPCUARepairedControllerDoesNotWaitForEachNodeOfADeadOne` shows it. Beside 8 dead nodes, the wait was 27 s.

**Cost.** Where names tell nothing, a round of plain turns takes up to twice as long, though the other tries also go round the nodes.

**Open.** Such names still wait their turn (`known/repaired-node-named-like-the-dead.case`). A read with any dead node hangs, so n nodes need n tries of `--wait` each, and a new session for each.
Trying 20 once a minute would take all of the line. A second session for the suspects, or several reads at once, would do it. Both were rejected: small controllers have few sessions,
and a server that serves one read at a time would be held up all the same.

## Regressions of these fixes

**Found by** the check of the fixes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 200 nodes that fault their reads kept the server's other requests off the line for 30 s | Halving went down to every node in one turn | A turn ends after eight failed tries, and refusals earn rests as timeouts do | `TestOPCUANodesThatSpoilAReadAreReadApart` |
| On a full disk, a station reconnected to its RTU at every request | It could not write its name in the lock's file, and took the empty file for an eviction | An empty file means that only after a write that succeeded | `TestLockThatCouldNotBeSignedShowsNoVisitor` |
| A server that stalled once and was then slower lost a request's nodes for minutes | Halves got a short wait, by a time from before the stall | The short wait applies only beside nodes that have just answered | `TestOPCUAServerThatIsSlowerAfterAStallIsRead` |
| On a slow server, passing stale values made all nodes miss samples | Each was set apart, and cost a read of its own | A node is set apart after three replies in a row with no value | `TestOPCUAPassingFaultOnASlowServerSetsNoNodeApart` |
