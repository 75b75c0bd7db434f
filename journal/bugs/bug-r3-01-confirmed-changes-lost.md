# A restore, a backup, a recovery or a clock lost confirmed changes

The checks of the operator's tools and of wall clocks found five forms. Each had its own cause.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A plain restore retired two of four sensors. | A cluster's first inventory was nobody's edit, so nothing guarded it. | Every restore that changes an inventory with sensors needs `--if-version`. The history only makes the message more exact. | `TestRestoreAsksBeforeItChangesAFirstInventory` |
| A backup after a pause lacked 80 questions. | It trusted a readiness from before the pause. | Backups, exports and the list of tokens catch up with a majority. | `TestBackupWaitsForWhatAMajorityHas`, `TestCatchingUpWaitsForAChangeThatIsOnlyStored` |
| A change that all three disks had yielded to two old ones. | Only its caller could have it recorded as confirmed, and that had gone. | Any leader records it once every disk has it, and has room. | `TestChaosWithDisksAndClocks` |
| A late server undid a rollback, and the change after it. | Ranking ignored rollbacks. | What a rollback gave up outranks nothing that has been through it. | the same |
| A leader's clock deleted a good token. | `token add` swept out all that had expired by one clock. | An expired token leaves only for its name or for room. Terms go by the lower median of the servers' clocks. | `TestOneWrongClockNeitherDeletesNorDatesAToken` |

## What the simple fixes would have broken

- **Catching up was not a barrier.** It asked a majority what they had applied, but a committed change need only be stored. A server that had just restarted also counted, with nothing. Each now first applies what it has acknowledged. That also ends the 401 for a token that was never confirmed.
- **Confirming whatever is last** would confirm the revocations and splits that old disks make by themselves, and so shield those disks from the real ones. Such a change now follows a remark in the log, and is left out.
- **A late confirmation could silence a witness.** Unconfirmed changes yield to others that were confirmed since, but a late one may be their own ancestor. So the history keeps the last awaited confirmation apart. `TestLateConfirmationDoesNotOutrankALaterWitness` shows that.

Remarks follow the position in a confirmation's entry, where the last release does not read. So there is no new format or level.

## Cost

A backup or an export takes one more round trip between servers, and so does `token add`. Expired tokens stay in `token list`.
A server that returns with what a rollback gave up no longer brings it back by itself. It sets that aside, with a backup.

## A regression: a slow follower voided a new token

The check of these fixes found `followers-slow-clock-voids-a-new-token`. With two servers in reach, the lower median was the slow follower's clock, so a new token had already expired. The lower is the safe side only for deleting.
Neither side is safe for starting a term, since the higher lets a fast follower lengthen it. So the leader's clock breaks that tie. See `TestOnlyFollowersClockNeitherDeletesNorDatesAToken`.
With only two clocks, a leader whose own is wrong still misdates a new token, as in the last release.
