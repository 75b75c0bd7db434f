# Revoked tokens were served by a woken server, by watches and in interim refusals

**Who found it.** The check of the clients, on real processes.

**How it showed.** A server was paused while a token was revoked. When it woke, it gave that token fresh answers and the whole inventory.
With no fault, a watch got up to two more answers after the revocation had returned, and a stream got interim refusals with bounds.

**The cause.** Each way out trusted a token for its own time: 50 ms for a reply, 250 ms for a watch, 300 ms for a download, and for good in an interim refusal.
Hearing a majority was also taken for having its revocations, although the engine is back before the log is.

**The fix.**

- Every reply passes `Handler.letOut` as it leaves, however young it is. A stream does that once for each write. Other responses pass `guardedWriter`, which also cuts a download short.
- `trust` keeps how far this server's knowledge of revocations goes. That follows the engine's majority, but not across a gap of over a second, or a proven stop of the clock. Only a fetch from a majority does that.
  Until then the server is unready. A reply waits up to 250 ms for the fetch, and is otherwise a `no_quorum` refusal with no bounds.
- A request that is no query always fetches first, since no barrier would show it that the clock had stopped.

The first idea was to wait for `KeepUp`. But a server that is parted from the leader can never pass that, and would have refused every token. The fetch takes the fingerprints themselves. It falls back on the log's revision with a server of the previous release.

`bracket login` had a hole of its own: it overwrote the saved sign-in without ending it. It now signs that one out.

**What it let me delete.** `recheckAfter`, `tokensLast` and the shortcut's own second check.

**What it costs.** One more hash for each reply. The catalog, the sensors and the history take a round trip to a majority more.

**What is left.** The status and the metrics ask no majority, so a server whose clock has just stood still gives them until its next beat.

**The tests.** `TestEveryWayInChecksTheTokenAsItsReplyLeaves`, `TestEveryRouteChecksTheTokenAsItsResponseLeaves`, `TestRevokedTokenGetsNoInterimRefusal`, `TestDownloadIsCutShortOnceItsTokenIsRevoked`, `TestOnlyAFetchTakesTrustAcrossAGap` and `TestLoginEndsTheSignInThatItReplaces`.
