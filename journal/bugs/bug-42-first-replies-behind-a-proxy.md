# Behind a distant proxy, first and rare slow replies were lost

**Found by** the check of the clients. 60 ms from a proxy, a new client's first two replies that took their whole deadline ended as `no_server`.
So did every one of `bracket query`, and of a script that asks less often than every 10 s.

**Cause.** The round trip was told only after two health checks, and for 10 s. The time to open a connection was never told, though the proxy hides that too.

**Fix.** A request now tells its wait for a connection as well, and where no check has been made, takes the round trip from the handshakes.
The first check counts alone until there is a second. After 10 s the least figure ever seen is told, which a slow spell cannot have raised.

| 60 ms from nginx, with TLS and 500 ms | before | after |
| --- | --- | --- |
| lost of a new Python client's first four | 2 | 0, and 1 on crowded cores |
| a query after 11 s of rest | lost | on time |
| lost of three runs of `bracket query` | 3 | 0 |

**Tests.** `TestAFirstQueryTellsWhatItsConnectionTookToOpen`, `test_a_first_query_and_a_rare_one_tell_their_way_too`.

**A regression.** The attempt to break this found that a script 40 ms away, which asked less often than its connections were kept, had every query of 200 ms shed.
Each of its health checks opened a connection, and those three round trips were taken for one, and then told twice. We had allowed for that only in a first check, and only without TLS.
Now any check that opens a connection is divided by its round trips. Tests: `TestHandshakesAreNotTakenForTheRoundTrip`, `test_a_check_that_opens_a_connection_does_not_count_its_handshakes`.

**Cost.** A query that opens a connection to a near proxy of a distant server has one round trip less than it could.

**Left.** A tunnel with no TLS was [mended later](bug-new-refusals-lost-as-no-server.md).
With TLS and 200 ms, the three round trips of a new connection leave no time at all.

**A case replaced.** `late-behind-a-proxy` also asked that a plain caller who tells nothing be on time. The server gets the same bytes at the same times as from a caller beside the proxy.
For that one it must wait for a sensor whose round trip fits the deadline with 50 ms to spare, so no product can serve both. The case keeps the plain caller who gives `spent_ms`, and now allows the client no lost reply, where it allowed one.

The case later got its plain caller back, to show that limit, and then began to hold. The bug had not gone. The case relied on a verdict that waits for an absent station until the last moment,
and 95c851f ends that wait a quarter of the deadline sooner: after 110 ms of 200, where it took 158. That left room for the hidden 60 ms.
The case now hides half of the deadline, and first checks that the reply takes over half of it from nearby.
