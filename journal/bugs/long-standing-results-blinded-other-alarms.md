# Long standing results blinded other alarms

**Found by** two testers, who each saw it without a case: 100,000 groups stayed unknown for 25 to 70 s after a blackout, and twenty questions with long labels left an unrelated alarm unknown.

**How it showed.** Three servers shared five busy cores. With 20 questions of 1,000 groups whose labels had 1,000 bytes, a plain alarm was unknown on every server in six looks of seven. With 99,000 usual groups it was unknown at a server in 9 looks of 21. The long wait after a blackout did not recur in two tries.

**Cause.** Only lists of sensors were paced. Other results were posted as fast as they were made, so they queued ahead of the rest. A post that is 2 s late counts as lost, and has everything sent again, which made the next ones later still.

**Fix.** Each peer has a window. A result of over 4 KiB is posted only while that peer has under 3 MiB left to read, as its own posts show, and a post takes about 1 MiB of them. The others stay owed, where a later round takes an earlier one's place. Short results never wait. No message changes.

**What it deleted.** The fixed pace of lists.

**After.** In the same runs the plain alarm was unknown in one look of seven, which was the first after the questions were added, and in none of 21.

**One result that is too long.** We thought that long questions could then blind only each other. But the window always lets one result through. A later check had three decisions of 1,000 groups by four labels of 1,000 bytes, on four busy cores, and a plain alarm was unknown in 36 to 100% of its looks.
Such a result has 4 MB of names up to four times over. Cutting it into parts would be a new protocol, so a question's groups may now have 1 MiB of names, which is what the runs above had. `TestQuestionWithVeryLongNamesOfGroupsIsRefusedUnlessItIsStored` shows that.
One that is stored, or that grows with the inventory, is still asked, and can still do this. It was not tried on quiet cores.

**Tests.** `TestResultsThatAPeerCannotKeepUpWithBlindNoOtherAlarm` failed without the window. `TestServersThatKeepUpShowAllTheGroupsThatASiteMayHave` guards the other side.
