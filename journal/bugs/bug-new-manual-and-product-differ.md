# Small differences between the manual and the product

**Found by** a reader who compared the manual with the running product. None lost data or gave a wrong answer.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--deadline 5ms` and `--every 50ms` exited with 1, not the 2 of a bad flag | only the client library or the server checked the range | `query`, `watch` and `question add` check as they parse | `TestQueryAndWatch` |
| `period_ms` 3600001 "must be from 0" | the guard against overflow had one lower limit for both durations | it names the column's own | `TestRefusalsNameCauseAndLine` |
| `history` said that the record did not reach back, though nothing was lost | `kept_from_ms` was the time of a server's first reply | while it has its first segment, a server vouches from its start | `TestAWaitForTheFirstReplyIsNoGap` |

**Cost.** A script that took 1 for such a flag now sees 2.

A restart brought that [false gap](bug-new-restart-looks-like-a-gap.md) back.

Python's `no_server` at short deadlines has [its own page](bug-new-refusals-lost-as-no-server.md).

**Words only.** The pages were mended on: repeating `token add`; which changes wait for a new server; `member remove`, which can be undone; the default
of `--peers`; `unreachable` for a reading outside the limits; a pattern too large for any deadline;
`allow_stale` for standing questions; and the limits of `for_ms`, of a server's number and of tokens.
