# Found by the last checks, and still open

Each has a line in the [known issues](../docs/known-issues.md). No fix has been tried yet.

| found by | how it shows | cause | case |
| --- | --- | --- | --- |
| the attempt to break the device fixes | An RTU that restarts an interrogation is never read. Counting open interrogations brought this in. | Two confirmations get one termination, so `reply.open` never returns to 0. | `restarted-interrogation-stays-open` |
| the same | An unquoted `1,500` is read as two cells. | `inPlaceFrom` counts the halves themselves, and finds each in any stored sensor. | none |
| the check of the record | A quiet caller waits 2 s behind a flood on its token. The turnstile brought this in. | Unnamed callers share one line, and the token's line is first come, first served. | `three-names-fill-the-turnstile` |
| the same | An edit makes a dead station reachable for 5 s. | `inheritStation` keeps the link's silence only if the digest is the same. | `edit-revives-a-dead-station` |
| the same | An exact sum with `explain` is refused with seconds left. | Not confirmed. The last reading may meet a boundary, and refuse instead of moving. | none |
| the attempt to break the restore fixes | After an old backup's restore, a lost disk's revocations of tokens are ignored. | `binding` looks for the sender's identity, and finds only `Unnamed`. | none |
