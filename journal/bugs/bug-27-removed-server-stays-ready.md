# A removed server stayed ready, and served revoked tokens

**Found by** the checks of the operator's tools and of the guards.

**How it showed.** A server was removed while paused, and a token was revoked. Woken, it answered that token and gave it a backup, with `/readyz` at 200. So did `/readyz` of a server whose engine was stuck.

**Cause.** Readiness asked only whether the server had ever had a leader, and was written only by the engine's own loop. The other servers go on answering a removed one's beats.

**Fix.** A server is withdrawn once the registry says so, or a beat brings a settled list without it, which comes a second or two sooner. It is then unready, refuses with an unbounded `no_quorum`,
and gives 503 to every token of its registry. The first administrator's token still shows its status. Readiness also needs a tick within 400 ms, and an unready server gives 503, not 401, to a token that it does not know.

**Tests.** `TestServerLearnsOfItsRemovalFromTheOthersBeats`, `TestRemovedServerServesNoTokenOfItsRegistry`, `TestEngineThatStandsStillIsNotReady`.

**Left.** A removed server that can reach no other cannot know. It is unready, and gives its tokens only `--allow-stale` copies and its own records.
