# A full disk marked only 10,000 breaches

**Found by** reading, and shown by the fixer in a test. Of 66,000 readings outside their limits, 10,000 were marked, and no error was reported. A restart would have denied the rest.

**Cause.** The marks had a fixed limit, and skipped what was past it. The first mark that failed also ended the pass, so one that always failed kept all later ones from being made.

**Fix.** The limit is gone, since the inventory bounds the marks at two for each sensor. Every mark is tried, and any failure is reported.

**Tests.** `TestEveryBreachOfALargeSiteIsMarked` and `TestMarkThatFailsDoesNotHoldUpTheOthers`, which failed first. Making and removing 66,000 marks took 2 s.

**Left.** A folder needs blocks to grow. A disk with none left takes only the names that fit in those that the folder has, and [forgets the others](bug-r3-new-what-old-disks-cannot-know.md#no-disk-takes-any-write), with a warning.
