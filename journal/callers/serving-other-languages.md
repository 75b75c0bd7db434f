# Serving scripts in other languages

**Problem.** Only the Go and Python clients move a query off a server that hangs. With a server paused for 5 s, a Node script that tried the servers in turn lost 20 of 40 queries with 200 ms deadlines.

| design | verdict |
| --- | --- |
| A library for each language | The race, the health checks and the margins are about 1,000 lines that have had many bugs. Each copy would have its own. |
| A balancer with health checks | It notices a pause after a check's interval, which is longer than a deadline, and cannot make a `no_server` refusal. |
| `bracket proxy`, on the script's machine, around the Go client | Chosen, and the only one built. |

## Decisions

- **A client for each token.** A stream is authorized once, by one token, so tokens cannot share one. Health is not shared either, which costs a new token about 30 ms on its first query to a paused server. Revocations and looked-up names are shared, or a new token's client could read an older `ca.pem`.
- **No token of its own,** even from `BRACKET_TOKEN` or a sign-in. Any user of the machine can reach the port.
- **Loopback only, with no way to turn that off.** Tokens come to it in the clear. With TLS it could serve other machines, but it would then be one more server that can hang.
- **It checks `Host` and `Origin` itself.** Otherwise a web page could reach a server with no tokens through it.
- **A query with no `client` is named after its connection,** as a server would. On one stream, all of a token's scripts would have been a single caller.
- **It takes nothing off the deadline.** I meant to add a few milliseconds to `spent_ms` for the way back. But a query with time spent counts as resent, and may not wait to save field cost. The client's own margin is 8 ms of 200.
- **Replies pass as the server wrote them.** The first version encoded them again, after the client's deadline, and dropped fields that it did not know. An `explain` of 9,600 sensors is 1.7 MB.
- **A lone line does not wait.** A stream keeps 1 ms between the client's writes and 0.5 ms between the server's, so that lines share packets. A script that asks again at once could have met both. Each gap now applies only while more than one reply is owed. I did not measure that change alone.

## Figures

The machine had a load of over 100 on 32 cores, so the delays are rough.

| what | result |
| --- | --- |
| `up --scale 0.2`, 100 queries a second from Node, each server paused for 2 s, to the servers in turn | 173 of 1,200 late or hung |
| The same at the same time, through the proxy | 1,200 answers, the slowest in 140 ms |
| All servers paused | `no_server` after 193 to 199 ms, as curl timed three of them |
| `BenchmarkProxyWithAServerPaused`, under TLS | Node and Java each lost 0 of 1,000 |
| `BenchmarkProxyDelay`, the median added | 0.38 ms back to back, and 0.69 ms with pauses |

## On 32 quiet cores

In three runs of `go test ./cmd/bracket -run '^$' -bench Proxy -benchtime 3s`, the proxy added 0.20 to 0.50 ms to the median reply, and 0.14 to 0.52 ms to the p99. With each server paused in turn, Node and Java each lost none of 3,000 queries.
