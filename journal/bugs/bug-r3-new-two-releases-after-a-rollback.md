# Two releases waited for each other after a rollback

**Found by** reading, and shown by the fixer on real servers. Servers 1 and 2 were rolled back and given a change, and server 3 then returned with what they had given up. Each ran this release or the last.
In two of the eight mixes the site stopped, and had not come back after 25 s. In a third, server 3 did not rejoin.

**Cause.** This release lets a rollback outrank confirmed changes, and the last does not. So each side stood aside for the other, or held out against it.

**Fix.** Across a rollback, a server describes its log so that the earlier rule does not prefer what was given up. No message changed.

**What failed.** Seekers at first told their changes as confirmed too. With only server 2 upgraded, each of the three then expected another to found. Only a leader does so now.

**Test.** `TestEarlierReleaseRanksLogsAlikeAcrossARollback`, which failed first.

## Two servers of the last release undid it

This was a lead, and the fixer showed it on real servers. With only the follower upgraded, the site answered 20 for 30, in two runs of two.
The leader stood aside for server 3, by its own release's rule, and the two were a majority.

**Fix.** That release founds nothing on a log that a witness contradicts. So an upgraded server's seeks now show the log that was given up a witness of the first change since the rollback.
No message changed, and this release ignores such a witness. Twelve runs of twelve held, over all seven mixes with an upgraded server. Five were of the mix that had failed.

**Test.** `TestEarlierReleaseIsWarnedOffALogThatWasGivenUp`.

**Left.** Nothing can stop the two while no upgraded server that has the change is in their reach.
