# OPC UA namespaces were read once a session

**Found by** the check of the connectors.

**How it showed.** When two namespaces changed places within a session, `nsu=` gave the other's node: [10, 10] for 80. A server that took sessions
before loading its namespace left the sensor unknown for good, even after another restart.

**Cause.** The table was read on connecting. If no node resolved, nothing was sent, so not even a dead session was noticed.

**Fix.** Every read ends with the table of namespaces. If it has changed, the values are discarded and read again by the new one.

**Test.** `TestOPCUANamespacesAreFollowedWithinASession`.

**Cost.** Each read carries the table: about 25 bytes, and 4 more than the length of each URI. A request that exactly fills a server's limit takes two reads.
`UrisVersion` would be smaller, but servers need not have it.
