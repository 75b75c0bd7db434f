# A removal that met a full disk left a site down

**Found by** the attempt to break the fixes to the registry. It is older than those fixes.

**How it showed.** Two servers shrank to one as the survivor's disk filled. `member remove` hung, and after a restart the disks were in conflict, even with room.

**Cause.** `isOfChange` took every change of members for mere seating, so the survivor acknowledged the removal unwritten. The removed server stored it and barred itself.
The only disk that had the removal could then not found, and the other was no majority. `changeMember` also waited without the limit that other changes have.

**Fix.** A full disk does without writes only if they leave the same servers, at the same addresses and with the same votes (`hasSameServers`).
That compares the ends of the two logs, so it also covers a snapshot that brings such a change, and additions and moves.
A change of servers now gives up as other changes do: after 10 s, with `unknown_outcome` and the disks that cannot be written. It may still be made once there is room.

**Tests.** `TestChaosWithFullDisksInAChangeOfServers` fills disks at each step of an addition, a move or a removal, and restarts servers. Without the fix 70 of 2,000 seeds stayed down, all with two servers.
`TestChaosWithFullDisks` had missed it, since it seldom filled a disk within those few milliseconds. `TestChangeOfServersEndsSoonWhenDisksFillUp` shows the limit.

The case in `known/` waited for a state that no longer arises. So real processes were checked with either disk full at each of five numbers of spare pages: the old build hung and stayed down in one of the ten, and the new one in none, three times.

**Cost.** Of two servers, one whose disk fills just as it is removed now holds that up until it has room, or the other restarts. Before, the removal went through.
