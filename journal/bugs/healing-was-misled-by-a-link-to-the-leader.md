# Healing was misled by a cut link to the leader

**Who found it.** The second check of healing found the first two rows, on five real servers. The search written for them found the other two.

**How it showed.** A holder of a partition lost its link to the leader, and another holder was dead or cut off too. The partition stayed blind for as long as anyone watched, while four servers ran.

**Cause.** The others still hear such a server, so no majority calls it away. The leader may count no majority that calls it well either. It also gets no log, and so no edit. Healing's searches never cut a link of the leader's.

| what went wrong | fix | test |
| --- | --- | --- |
| A link was timed only if neither end had been away since it was last well. After one stall of 0.4 s, the far end was never called well again. | Only an end that is away now stops the timing. | `TestLeadersCutLinkIsTimedAlthoughItsFarEndOnceStalled` |
| Only a server's own beat told that it lacked the inventory, and the leader did not get that beat. | Each of the site's beats lists the servers that its sender finds lagging. | `TestLeaderLearnsThatAServerWhichItCannotHearLacksTheInventory` |
| A holder that lacked an edit, and heard just one other holder, saw no majority for that edit in its partition. So it never stood aside, and the partition's sensors were unreachable. | The site's node tells the partitions of a version in force that it has missed. | `TestSiteHealsAroundTheLeadersCutLinks`, seeds 6 and 107 |
| A newcomer chose that holder as its source, and the copy never ended. | A server that lacks the inventory in force is no source. | The same, seed 6 |

Each test failed without its fix. The search failed 11 of 20 seeds on the old rules. It now passes 150 new ones. So do 100 of the search of lasting faults, and 445 of healing under random faults.
On real servers, the first row's case is answered again after 11 s, and both forms of the second's after 1 s.
That is the third fix's doing, since such a holder now counts towards its partition's majority for the edit. With only the first two they took 8 and 10 s, by a rebuild. The second row's test still fails without its fix.

## What it costs

Each of the site's beats has one more list, which is nearly always empty. An earlier release skips it and tells none, so the second row needs a leader and a witness of this release. It needs no level.

## Wrong guesses

- That the first scenario of an edit would show the second row. It passed, since the simulation hands an edit to every server unless the site has `LoggedEdits`.
- That the leader could tell by itself, from the last beat that it had. Every server keeps a watch, and one that only later leads would have blamed a server that had the edit.
