# A client kept a balancer's connection to a server that was cut off

**Found by** the check of the clients and connectors (`python-stays-with-a-cut-off-server`). Behind HAProxy in TCP mode, Python clients got `no_quorum` now and then, to the end of a cut of 25 s.

**Cause.** A client opened new connections only after a whole second in which its address was not ready. A health check on another connection reached a sound server, and started that second again.
The Go client had the same mistake for queries that go without a stream.

**Fix.** A query that is refused for want of a majority puts the kept connections in doubt. They are replaced a second later, whatever has succeeded on other connections.

**Test.** A new row of `clients/situations.json`, which both clients failed.

**Cost.** Go's transport hides which connection a query took, so a brief election that refuses one without a stream brings new connections once. Streams are as before.
