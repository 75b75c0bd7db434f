# Another name for an OPC UA server thawed its frozen values

**Found by** the fixer of the polled connectors, from the code, and then shown on a real station.

**How it showed.** A frozen value was rightly unknown. An edit gave the gateway's IP address in place of its name, and the next 15 replies answered that value as new. A namespace that had been renumbered would be accepted in the same way.

**Cause.** What a station learns of a server's timestamps and namespaces was kept under the address as it was written.

**Fix.** The device folder lists the URLs that have led to each server, which is known by its IP address, port, path and own URI. A new URL takes up what was learnt under the others. The URI alone would mix up controllers of one make. The older files keep their names and format.

**Test.** Both tests in `opcua/aliases_test.go`.

**Cost.** One small file for each URL, read at each connection. Accepting a renumbered namespace may take one deleted file for each name. A lesson that was unlearnt under the new name comes back from the old one after a restart, until the value has changed three times.

## A new name and a new address at once

Such a server was taken for a new one. But a frozen node identifies itself, by the exact stamp at which it stopped. A lesson now has that stamp, and a node of any server that first shows the same name and stamp takes the lesson up (`opcua/frozen.go`).

`TestFrozenValueIsKnownByItsStampAtANewNameAndAddress` failed before. It costs one write of the server's lessons for each freeze of over three periods.
In `TestFrozenValueStaysUnknownUnderAnotherNameOfItsServer`, the other controller had the frozen one's very stamp, which made it the same bytes as this bug. Its stamp now differs by a microsecond, and it must still be read.

**Still open.** A node that freezes during the move, or within three periods before it, is answered (`TestKnownBugNewNameAndAddressThawAFrozenValue`).
A second controller of the same make, which stamps only changes and has a steady value, sends the same bytes from the new address. Refusing both would blind that one for as long as its value is steady.
What a namespace's index meant is also still forgotten in such a move.
