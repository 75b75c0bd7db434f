# A removal that met a full disk left a site down

**Found by** the attempt to break the fixes to the registry. It is older than those fixes.

**How it showed.** Two servers shrank to one as the survivor's disk filled. `member remove` hung, and after a restart the disks were in conflict, even with room.

**Cause,** by reading. `isOfChange` takes every change of members for mere seating, so the survivor acknowledged the removal unwritten. The removed server stored it and barred itself.
The only disk that has the removal may then not found, and outranks the one that may. `changeMember` also waits without the limit that other changes have.

**Open.** No fix has been tried. `canDoWithout` could refuse an entry that drops a server, and `changeMember` could give up after 10 s. `known/removal-on-a-full-disk.case` shows it.
