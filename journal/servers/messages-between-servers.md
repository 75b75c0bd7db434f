# Messages between servers

Two thirds of all queries are forwarded to the leader, so their encoding is paid about 20,000 times a second at the
highest target rate. Encoding and decoding one message of 10 queries and 10 replies, on a busy 32-core machine:

| encoding | time |
| --- | --- |
| `encoding/gob`, a new encoder for each message, since messages can be lost | 360 µs |
| `encoding/json` | 128 µs |
| MessagePack arrays by reflection (`shamaton/msgpack`) | 30 µs |

The last is 3 µs a query, spread over two servers and off the engine's goroutine (`go test -bench MessageEncoding
./internal/server`). Generated code, as the field link uses, was not measured. It would put a dependency into the public
`api` package, and silently drop any field that was added without generating again.

Administration travels on a stream of its own, as an operation's name and a body, so that a 6 MB inventory on its way to
the leader delays no query. Redirecting the client was the other choice, but servers know only each other's peer
addresses, and an operator may be able to reach just one.
