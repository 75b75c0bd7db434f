# A shortcut past net/http

Its goroutines have since given way to [loops](loops-for-plain-queries.md).

## The problem

A query over HTTP/1.1 took about 70 µs of a server's CPU, and a refusal nearly as much. A script sends the same head each time, and `net/http` parses it afresh, makes a context, starts a goroutine and sets six timers.

| design | verdict |
| --- | --- |
| Serve queries inside the connection's `Read` | The [earlier prototype](../servers/a-crowd-of-queries.md#left-out). It did nothing under TLS, and relied on the order of `net/http`'s calls. |
| `fasthttp` | Not built. It cannot hand a connection to `net/http`, which streams, watches and HTTP/2 need. |
| Hijack, with a query path of its own | Not built. Every check of tokens and origins would be written twice. |
| Hijack, and call the same handler with a kept request | Chosen. It is `internal/transport/shortcut`. |

## Decisions

- **Anything unusual goes back to `net/http`,** with the connection and its unread bytes. So the shortcut never writes an error of its own. A new head is parsed by `http.ReadRequest`.
- **A request that is not whole within 2 ms goes back too.** The handler counts a slow body against the deadline, and would not have seen that wait.
- **A caller that has gone is noticed after a second.** Only then does a second goroutine read. Its query holds memory for up to that much longer.

The main test sends the same bytes, in random pieces, to servers with and without the shortcut, with and without TLS, and compares the responses.
It found that a newline after a body got status 400. `net/http` passes over one only if it saw the POST before.

## What it gains

`BenchmarkPost` has 200 callers on one core with the server, and no engine. The times include the caller's own system calls. They are from a busy machine.

| | µs | allocations |
| --- | --- | --- |
| `net/http` | 81, 72, 68 | 98 |
| The shortcut | 51, 49, 50 | 46 |
| A bare echo, which is the floor | 13, 11, 11 | 10 |

**The target of 25 µs is missed.** What is left is spread thin: the system calls, admission, the record of the reply, and reading the clock. A connection's first query is no quicker.
