# A full disk marked only 10,000 breaches

**Found by** reading, and shown by the fixer on a real server. Its disk filled, 12,000 meters read 150 against a limit of 100, and it restarted with their station away. It answered at most 1,700,000 for 1,800,000.

**Cause.** The marks had a fixed limit, and skipped what was past it. The first mark that failed also ended the pass, so one that always failed kept all later ones from being made.

**Fix.** The limit is gone, since the inventory bounds the marks at two for each sensor. Every mark is tried, and any failure is reported.

**Tests.** `TestEveryBreachOfALargeSiteIsMarked` and `TestMarkThatFailsDoesNotHoldUpTheOthers`, which failed first. Making and removing 66,000 marks took 2 s.

**Left.** A folder needs blocks to grow. A disk with none left takes only the names that fit in those that the folder has, and [forgets the others](bug-r3-new-what-old-disks-cannot-know.md#no-disk-takes-any-write), with a warning.
