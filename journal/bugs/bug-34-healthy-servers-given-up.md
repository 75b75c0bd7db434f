# Clients gave healthy servers up

**Found by** the check of the clients. In each case a health check that failed kept every query from a server that was well.

| it showed | cause | fix | test |
| --- | --- | --- | --- |
| No answer ever over a 200 ms link in Go, or 700 ms in Python. | A check had 0.54 s for DNS, TCP, TLS and the request. Go then closed the stream that was opening, and the server counted as down. | The limit doubles after each timeout, up to 4 s. A stream that is opening is left alone. A timeout makes a server silent, and so still the choice when none is better. | `TestDistantServerIsAskedAndComesToCountAsReady` |
| One answer, then none, behind a proxy that passes only `/v1/`. | Its 404 for `/readyz` meant down. | It now says nothing against the server, and a reply marks that well. | `TestProxyThatPassesNoHealthCheckVetoesNothing` |
| Python refused for 30 to 60 s after a firewall's reset. | Each check used up one dead idle connection. | A timeout closes all the idle ones. | `test_one_lost_connection_ends_all_the_idle_ones` |
| Python never returned to a server after an exception from a signal's handler. | The caller's thread took a lock that only the check's thread released. | That thread takes it too. | `test_an_interrupted_check_is_not_the_last` |

clients/python/tests/test_health.py also has the first two for Python.

Sending queries to a server whose connections fail, when none is better, was the first plan. In a blackout it would have every waiting query dial every server, and a check finds their return within 10 ms anyway.
