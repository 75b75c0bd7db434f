# A server that was parted from the leader took revoked tokens

**Found by** reading the fix of [bug 10](bug-10-unconfirmed-inventory.md).

**How it showed.** With the one link between the leader and a follower cut, the follower stayed ready, and served a revoked token for as long as the cut lasted.

**Cause.** Named tokens were checked only against the registry, which comes from the leader. Servers told each other only of revocations that the log lacked.

**Fix.** Twice a second each server sends the others a digest of the revocations that it holds, and gets the list from any whose own differs. Tokens are checked against those too.
It does not wait to notice the cut, since after a one-way cut it never would.

**Our first fix went too far**, as the attempt to break it found: a token that was revoked on a rehearsal's spare was revoked at the real site once that spare was listed.
A token's revocation is now taken only from the same cluster, or one whose place this has taken. A certificate's is taken from any.

**Tests.** `TestServerPartedFromTheLeaderRefusesARevokedToken` and `TestTokenRevokedInARehearsalStaysGoodAtTheSite`.

**Left.** A server that hears no other cannot know. It answers no query, and `token revoke` names it and exits with 3. It now [withholds its data too](bug-revoked-token-at-a-cut-server.md).
