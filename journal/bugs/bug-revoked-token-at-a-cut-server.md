# A server that was cut off gave its data to a revoked token

**Problem.** A token was revoked while one server heard no other. Twenty seconds later that server still gave it the inventory, the history, the refusals, the costs and the standing questions.
We had [left that](bug-new-revoked-token-at-a-parted-server.md) because the server cannot know of the revocation. That was the wrong test: it can know that it would not have heard.

| option | why or why not |
| --- | --- |
| Refuse every token once the majority is lost | Prometheus and `bracket status` would go blind just when people need them. |
| Ask a majority before each request | It closes the last seconds too, but every scrape would fail during an election. |
| Use readiness, which ends after 0.1 s | A short stall would take the standing questions out of a scrape, and a draining server would hide its history. |
| **Withhold data after 5 s with no majority** | A revoked token is served for at most that long by the server's own clock. Nothing changes while a majority is in touch. |

These were weighed by reasoning. The server lists the paths that it still serves, so one that is added later is withheld unless someone decides otherwise.
A server without credentials has no tokens to doubt, and is as before.

**A trap.** The alerts end a standing question's alarm when a ready server no longer shows that question. Our first version judged the doubt after it had written `bracket_ready`,
so a scrape that was held up for 5 s could have said "ready" with no questions, which is a false all-clear. A page that has said "ready" now always has them.

**Test.** `TestServerWithNoMajorityGivesTokensOnlyItsHealth` tries every path that reads, with the revoked token and the first administrator's.

## The last five seconds

**Found by** the check of the promises: a revocation must work within a second.

**Fix.** After 0.7 s with no majority, a request for data must itself reach one, and its token is then checked again. So a server whose engine is only busy still serves.

**What failed.** We first had an unconfirmed revocation wait out the 5 s before it returned. That passed the test, but with one server down, each revocation would have put the next off by 6 s.

**Test.** `TestServerThatIsCutOffRefusesARevokedTokenWithinASecond`. The older test now waits 5 s more before it looks, since the history is withheld sooner than the metrics.

**Cost.** The history and the inventory get status 503 about 4 s sooner when a majority is lost.

**Left.** `/metrics` still names the standing questions, their groups and their last holds for 5 s. Without that, a hold just before a long outage would fire no alert.
The 0.7 s are on the server's own clock, so they do not count a time in which that stood still.
