# Two releases waited for each other after a rollback

**Found by** reading, and shown by the fixer on real servers. Servers 1 and 2 were rolled back and given a change, and server 3 then returned with what they had given up. Each ran this release or the last.
In two of the eight mixes the site stopped, and had not come back after 25 s. In a third, server 3 did not rejoin.

**Cause.** This release lets a rollback outrank confirmed changes, and the last does not. So each side stood aside for the other, or held out against it.

**Fix.** Across a rollback, a server describes its log so that the earlier rule does not prefer what was given up. No message changed.

**What failed.** Seekers at first told their changes as confirmed too. With only server 2 upgraded, each of the three then expected another to found. Only a leader does so now.

**Test.** `TestEarlierReleaseRanksLogsAlikeAcrossARollback`, which failed first.

**Left.** If server 3 and one of the others both run the last release, that release's own bug can still undo the rollback. The later changes are set aside, and the status names them.
