# A proxy's refusal blinded each client

**Found by** a tester of the clients (`proxy-that-refuses-streams-blinds-go`), and from an earlier tester's leads.

| how it showed | cause | fix |
| --- | --- | --- |
| Every Go query got `no_server` behind a proxy that answers a stream with 411. | The client left a stream only if it was silent. | It also leaves one that is turned away twice, while a separate request between the two passes. |
| Every Python query got `no_server` behind a proxy that answers `Expect` with 417. | The client always asked for a receipt. | It asks again without, and no longer asks that address for receipts. |
| Both clients dropped their connections at the very start of a second election. | They never cleared the time since a server was first not ready. | They clear it when the server is ready. |

**Tests.** `TestQueryPassesAProxyThatRefusesStreams`, `TestEachBriefElectionKeepsTheConnections`, and two like them in `test_connections.py`. All were seen to fail.

**Cost.** A health check whose stream breaks is followed by up to two more.

**Also.** `TestSituationsThatEveryClientMeets` once got an answer from a killed server, whose port a parallel test had taken. Each fake server now has an address of its own.
