# Callers in ordinary deployments

Each of these was found by using a common program as it comes. Each had a case that failed on d92c87f0.

**Java lost 150 of 400 simultaneous queries.** We had cut a connection's streams to 250, assuming that clients open another. Java 17's fails the rest.
The cut had a reason: Go's HTTP/2 looks through all open streams for each frame. CPU for one empty request, both ends together, in two runs on a busy machine:

| other streams open | 0 | 240 | 1,000 | 1,990 |
| --- | --- | --- | --- | --- |
| µs | 68, 81 | 79, 90 | 114, 115 | 182, 174 |

The limit is now 2,000. Only a connection with that many in flight pays, but the Go client with `NoStream` is such a one in an overload. The schedulers that avoid the search need a second copy of HTTP/2, from `x/net`, and were not tried.

**Java could not load `ca.pem`.** `generateCertificates` takes every PEM block for a certificate, whatever its label, and the file ends with the revocation list.

| remedy | verdict |
| --- | --- |
| Indent the list, or move it to another file | Released clients would stop heeding revocations, without a word. |
| Leave the list out while it is empty | Java would work until the day on which a key is stolen. |
| Begin with a PKCS #7 block, after which Java stops reading | `generateCertificate`, which works today, would fail on it. |
| `ca.crt` beside it, with only the authority | Chosen. `ca.pem` itself still throws in that one call. |

**The clients ignored `HTTPS_PROXY`.** Go's `Transport.Proxy` looked like the whole fix, but it makes the handshake itself and skips our dialer, which is what cuts off a revoked server. So the dialer opens the tunnel.
The command also looked each server's name up first, which an office behind a proxy cannot do.

**Failed handshakes were hidden,** so that strangers could not fill the log. Behind nginx, nobody then saw why it gave 502. There are now four kinds, each logged once in ten minutes. TLS 1.2 is still refused.

**A HEAD went to the GET's handler,** so a watch never ended. Profiles, exports and backups had the same fault for as long as they took.

**`1000.0` was not a whole number.** A body is respelt only after a first decoding has failed on a type, so other queries pay nothing.

**`estimate` joined all columns of times,** taking them for a date and a time. It now tries each column and each adjacent pair on the first row, and prefers one that cannot repeat an hour. Two that are equally sure and disagree are refused.
