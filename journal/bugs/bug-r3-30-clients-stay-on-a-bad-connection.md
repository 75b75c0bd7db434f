# Clients stayed on a connection that could not answer

**Found by** the check of the clients, and the check of leads. Each case has a server that could answer, and a client that judged the server where it should have judged the way to it.

| case | cause | fix |
| --- | --- | --- |
| `client-stays-on-a-cut-server` | A connection through a balancer stayed with a server that had no majority. | A server that is not ready gets new connections each second. |
| `forgotten-connection-is-never-covered` | Python's health check passed on a new connection, while the query waited on a dead one. | A query on a kept connection asks for `100 Continue`. If a later health check passes first, it is sent again. |
| `resent-query-forgets-time-spent` | Python repeated a request with its old `spent_ms`. | The race repeats it, and reckons the time again. |
| `dead-first-address-blinds-python` | Each address had the whole timeout. | The next address begins after 30 ms, and the one that worked comes first afterwards. |
| `stream-stalls-behind-haproxy` | HAProxy holds each line of a stream for 200 ms. | The Go client sends separate requests while only those pass. |

**Rejected.** Asking again at half the deadline would have doubled every query that waits for slow sensors.
Reconnecting whenever a receipt is slow would have given a busy server a TLS handshake for each query. So the client first needs a health check that has overtaken the query.
For the same reason, a stream that owes over 64 replies is not left. A TCP timeout would not do, since a balancer acknowledges the bytes.

**Tests.** `tests/test_connections.py`, `TestQueryLeavesABalancersServerThatIsCutOff` and `TestStreamIsLeftOnlyWhileItIsHeldBack`. All fail on 8a76d5be.
`TestBehindABufferingProxy` expected a refusal that named the proxy. It now expects an answer.

**Cost.** A server writes one more short line for each Python query. In a long loss of the majority, each active client reconnects to each server once a second.

**What the fix broke.** Its tester found that a proxy which omits `100 Continue` got every slow query twice. The client now stops asking for it once a new connection has given none. The test is `test_a_proxy_that_gives_no_receipts_gets_each_slow_query_once`.

**Left.** The Go client's separate requests without TLS can still wait on a forgotten connection.
