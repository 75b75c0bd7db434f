# Watching by asking

**Problem.** The Go client and the console followed `GET /v1/watch`, a stream of pushed replies. A reader that was paused for
5 s then read 5 s of replies from its socket, each as if new, and nginx's default buffering did the same to a reader that never paused.
Heartbeats did not help: they queue with the replies.

| option | verdict |
| --- | --- |
| Compare `instant_ms` with the reader's clock | Needs two wall clocks to agree, which nothing else here assumes. |
| Stamp events, and track the least difference between the clocks | Blind to a delay that was there from the first event, as a proxy's is. |
| Ask each round, and time it on the reader's own clock | Chosen. The age has a proof, and it needs nothing from the path. |

The last two were reasoned about, and only the third was built. It deleted the Go client's second failover path and both parsers of
server-sent events. The price is a request for each round, at most ten a second. The endpoint stays for `curl`, with `X-Accel-Buffering: no`.

**The clock must count suspends.** Go's and Python's monotonic clocks do not on Linux, nor does `performance.now()`. Reading
`CLOCK_BOOTTIME` on every call would be a system call in Go, and would escape `testing/synctest`. So `clock.Now` adds the kernel's suspended time, and asks
for it again only when the wall clock has jumped against the monotonic one.

**Proxies.** The command used a two-way stream for its one query, and HTTP/2 without TLS for all else. nginx passes neither by default.
Both are now plain requests. HTTP/2's pings had been how a call noticed a paused server, so a call now checks `/healthz` each second.
