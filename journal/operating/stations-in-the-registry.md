# Stations in the registry

A field process's certificate listed its stations. Go's TLS refuses a certificate above 256 KiB, which is about 8,000 names, so a run of five million sensors needed 25 field machines. Each new station also needed the authority's key, a new certificate, a revocation and a restart.

## The rule

The registry assigns stations to processes, by the name in the certificate. A process may speak for what is assigned to it, and for what its certificate names unless that is assigned to another.
So old certificates work as before, and a station can leave one without a new key.

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What is stored? | Lists of names. A pattern is expanded when it is given. | Stored patterns would cover later stations with no command at all. But two may overlap, and whoever names a station would choose its process. A column of the inventory would let an operator's patch do that. |
| Must the station be in the inventory? | No, but the reply names those that are not. | The process should be ready first, or the new sensors are unreachable. |
| How does a process learn its list? | It tells each server a digest, and one that has another list sends it. | Sending the list on every connection costs a thin link 250 kB for 20,000 stations, five times over. |
| What does it do with a new list? | It starts its stations again, as it did for a narrowed certificate. | Adding to a running host would spare the other stations a moment at their limits. It needs every driver's tables to grow, and was left. |

## Traps

- **Devices know a field process by a `station:` URI.** The sensor link's page tells makers to check for one, and released devices do. So a certificate with no stations names one, a single space, which no inventory can have.
- **A process must show its witness to servers on old disks,** and those may not know its stations. It finds its witness by its stations too. So it keeps the list in a file, and starts from that.
- **Servers differ for a moment.** Lists are ordered by generation and revision, so one that is behind cannot turn a process back. The order is not saved: after a restart, any ready server's word counts.
- **Field hosts of a benchmark have no token.** The first plan had each assign its own stations. The first sender does it.

A server whose log is behind goes by the list that it has. The reply to an assignment names such servers as unconfirmed.
