# A signed-out token worked at a server that the log did not reach

**Who found it.** The check of old leads, on real processes.

**How it showed.** With the link between the leader and one follower down, an administrator signed out. That follower went on giving the token answers and whole backups.
Nothing could end it, since `token revoke` and `role remove` no longer found the sign-in. An eleventh sign-in ended the oldest in the same weak way.

**The cause.** Only fingerprints pass between servers outside the log, and a sign-out left none. That was [a choice](../operating/single-sign-on.md), to keep the list short.

**The fix.** `registry.SigningOut` is now the one way to end a sign-in, and it leaves a fingerprint. Both endings wait as `token revoke` does.

A plain fingerprint held in the case, but was not taken. It would stay for ever, in a list that every server sorts several times a second.
A restore also takes any such fingerprint that its backup lacks for a revoked token, and would have left sound tokens in doubt.
So this one has the token's expiry in its text. It is dropped by the first sign-out after that time.

**What it costs.** `bracket logout` takes 6 s longer while a server is away. A server of the previous release passes these fingerprints on but does not heed them, so the hole closes as each server is upgraded.

**The tests.** `TestEveryEndOfASignInReachesAServerPartedFromTheLeader`, and `TestYearsOfShiftsLeaveNothingBehind` for the size.
