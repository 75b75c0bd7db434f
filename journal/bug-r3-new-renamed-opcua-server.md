# Another name for an OPC UA server thawed its frozen values

**Found by** the fixer of the polled connectors, from the code, and then shown on a real station.

**How it showed.** A frozen value was rightly unknown. An edit gave the gateway's IP address in place of its name, and the next 15 replies answered that value as new. A namespace that had been renumbered would be accepted in the same way.

**Cause.** What a station learns of a server's timestamps and namespaces was kept under the address as it was written.

**Fix.** The device folder lists the URLs that have led to each server, which is known by its IP address, port, path and own URI. A new URL takes up what was learnt under the others. The URI alone would mix up controllers of one make. The older files keep their names and format.

**Test.** Both tests in `opcua/aliases_test.go`.

**Cost.** One small file for each URL, read at each connection. Accepting a renumbered namespace may take one deleted file for each name. A lesson that was unlearnt under the new name comes back from the old one after a restart, until the value has changed three times.

**Still open.** A server that changes its name and its IP address at once is taken for a new one.
