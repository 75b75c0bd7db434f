# Revocations that returned too soon, or named nobody

**A cut-off server.** It shows `/metrics` to known tokens for 5 s, so that an election costs no scrape its alarms. Shortening that would trade a leak of names for lost alarms. So the revocation waits 6 s instead, whenever a server lacks it. That made the older test of "refused within a second" empty, since it counted from the command's return. It now counts from when the leader refuses the token.

**Restores.** Releases before d92c87f0 revoked only the fingerprint of a secret, and each restore gives a token a new one. No later release can tell whose such a revocation was.

- A backup that lacks a restored token, and has any new revocation of a token, ends it. The trial also counted revoked certificates, which would have ended sound tokens.
- A cluster that holds a revocation which it cannot trace to one of the backup's names brings back only the tokens that `--revive` names.

Asking for names at every second restore was simpler. It would have broken the ordinary story of restoring an older backup and then a newer one. The price of the narrower rule is one false doubt: a token that was added and revoked after the backup cannot be traced either.

A restore with `--rehearsal` leaves no trace in the log, so a second rehearsal of the same backup is taken for a first.
