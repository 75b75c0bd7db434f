# A station kept or retook an RTU that it should have left to the SCADA

**Found by** the check of the connectors.

**How it showed.** 30 s after its approval file was deleted, a station still held the connection. An RTU that closed each new
connection at once was dialled 30 times a minute.

**Cause.** The approval was read only when connecting. The guard counted a disconnection only once data transfer had started.

**Fix.** Each connection watches its approval every 2 s. The guard counts from when the TCP connection is accepted. A refused
or unanswered connection still does not count, so a plain outage brings no pause.

**Tests.** `TestStationLetsGoOfAnRTUWhoseApprovalIsDeleted` and `TestRTUThatTurnsConnectionsAwayIsTriedLessAndLess`.

**Cost.** Behind a proxy that accepts and closes while its RTU is down, the station returns up to 15 minutes after a long outage.
