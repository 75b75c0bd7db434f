# Changes were missing from the JSON log, from the saved trail, or from their author's name

**Found by** the check of the reports, the follower of leads, and the check of the known issues.

**How it showed.**

- Of 108 changes whose callers hung up, the log had 14. A change that outlived its leader was in no log.
- `audit --follow --json` saved only 1,000 changes of an entry, and exited once its last entry had been dropped or rolled back.
- A revocation whose leader was lost took effect under the name `--credentials`.
- `member add` with a new address had no entry if the leader's `--peers` had that address already. The leader now takes the old one as unknown.

**Causes.** The line was written on the caller's path. The follower trusted one place in a trail that can change. A server passed on only the fingerprints from its own log.

**Fixes.** Every server logs a change as it applies it. At level 1 the change carries who asked for it, in a field that older servers skip.

The follower fetches each entry whole, and remembers those that it has saved. It searches from the start when it loses its place, and after a restore, which adds entries among the older ones.
Going on from the last entry's time would have missed those.

A server that starts has the leader add an entry for each revocation in its log that the trail lacks, under the first entry's id.
Sending the author with the fingerprints was not enough, since the other servers hear of those first and pass them on. So there may be two entries.

**Cost.** Each change has a line on every server, and again when a restart replays it. The line has the entry's id and time. Leaving out replays would need a write for each change.
At level 1, a change of the servers is still logged only by its leader, since older servers read no note.

**Tests.** `TestChangeIsToldAsItIsAppliedAtEveryLevel`, `TestFollowerSavesEveryChangeOnce`, `TestNoteIsToldOfAnAddressThatOnlyTheLeadersFlagsHad` and `TestRevocationThatOutlivesItsLeaderNamesItsAuthor`.
