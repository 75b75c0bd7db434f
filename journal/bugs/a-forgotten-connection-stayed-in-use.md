# The Go client kept a connection that a firewall had forgotten

**Who found it.** The check of the clients.

**How it showed.** After relays dropped the open connections, `bracket watch` gave `no_server` for 2 s. The Python client was answered at once.

**The cause.** Over TLS, separate requests and their health checks share one HTTP/2 connection. A check that got no reply never gave it up, so only HTTP/2's own ping did.

**The fix.** When a check is silent on an open connection, the client tries a new one beside it. If that passes while the old one stays silent, it moves there, and asks its waiting queries again.
A query whose response has begun is left alone, since a long reply on a thin link may be what holds the check up.

**What it costs.** One more connection to a server that is silent, for each health check that it misses.

**The tests.** `TestQueryMovesOffAConnectionThatAFirewallHasForgotten`, and `TestLongWaitKeepsItsConnectionThroughAPause` for a server that is only paused.
