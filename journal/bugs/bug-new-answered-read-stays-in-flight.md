# With several servers, a healthy on-demand meter was called silent

**Found by** a check of the core.

**How it showed.** With no fault, a query now and then got `too_slow` with no probe, if its meter was asked about ten times a second at different servers.

**Cause.** Servers apply a reply at slightly different times. The station's gateway dropped a request for a read as a duplicate, since it had yet to apply the last reply.
A server that had applied it took the request for a new read, and waited for a reply that never came.
And a server could apply a reply before the request that had caused it. If the read was quicker than the doubt about the clocks, that request seemed to ask for a later one.

**Fix.** The gateway passes on every other server's request for a read. The station already joins it to a read that is under way, or drops it if the last one answers it.
A server does not await a request if it has applied a reply since that was made.

**Test.** `TestPeersRequestIsReadIfTheLastReadHasEndedAlthoughItsReplyIsStillOnItsWay` and `TestPeersRequestThatItsReplyHasOvertakenIsNotAwaited`.
On three real servers, 166 of 55,000 queries were refused before, and none of 34,000 after. The first change alone only halved them.

**Cost.** An order, and perhaps a read, when two servers' requests cross. The servers' own count of field cost may miss that read.
