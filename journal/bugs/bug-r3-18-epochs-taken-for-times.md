# Epochs were taken for times of day, and witnesses forgot

The checks of wall clocks, of open leads and of the journal's admissions found these. `TestChaosWithDisksAndClocks` takes a cluster through rollbacks, rebuilds, late servers and diverged logs, while every wall clock steps at random.

| how it showed | cause | fix |
| --- | --- | --- |
| Lost disks served beside the new cluster's station. | A ballot was compared with an epoch, to tell a rehearsal. | A witness has the time of the restore. It is of a rehearsal only if that lies within the group's own age, measured back from now. |
| The first of two lost clusters served. | A witness named only the last. | It names them all. |
| An absent station undid a rollback. | The rollback voided epochs below the wall clock. | A witness names its last rollback, and is void if the log has had a later one. |
| A fast clock chose between two logs. | Ballots decided. | A change on a majority of disks wins first. Logs also record the ballots that they leapt over, which proves that two groups did not know each other. One with no changes of its own then loses. |
| `version` fell after stations had met a spare. | Each claim multiplied the epoch's lead. | A claim that is witnessed, or past, is passed by just enough. Followers pass witnessed epochs to the leader. |
| Two clusters ran 1,000 years ahead. | Each multiplied the other's step. | The same, and an unproven claim waits 5 s for its witness while another cluster gives those out. |

The last two have `TestClaimsOfPastTimesLeaveTheEpochBehindTheClock` and `TestTwoClustersThatShareAStationDoNotRunAway`.

## What failed

Four short steps on top of the long ones gave a lying station eight elections, where four are promised. They now share one count.

## Where a clock still counts

**A rehearsal.** Take a backup in one group, found another, and restore elsewhere. If the founding came first it is a rehearsal, and otherwise the disks were lost. Every log and witness is the same in both.
Stopping for both would let any station from a rehearsal stop a sound site. So time is still used, but a wrong clock now errs towards stopping. It fools the rule only if its error puts the restore inside the time for which the lost disks have run.

**Two logs that each have unconfirmed changes, with neither on a majority of the disks present.** One must be set aside, and only the ballots are left to choose by.

## Report numbers repeated

`old-disks-repeat-report-numbers` founds twice on the same disks, whose epoch is ahead of the clock, and the station has no witness. The two foundings differ only in the time of day. Three ways were worked through, and none was built at first:

- A random gap ends the repeat, but falls half of the time.
- Adding a fixed lead to the wall clock orders the two. But the site then stays ahead for good, so `version` falls after any later loss of all disks. Today that heals once the clock has passed the epoch.
- Adding a fraction of the wall clock passes this case, but fails it with one more restart before the disks are put back.

The lead now shrinks. A log that is over 2^19 ms ahead notes when the clock will catch up, and until then foundings follow a line to that point, which rises by one epoch in 256 ms. Later foundings inherit the line, so restarts do not add to the lead.
`TestEpochRisesOnOldDisksThatAreAheadOfTheClock` failed in all its eight forms before. It costs under nine more minutes of lead, once.

It is not a whole cure. A restart uses 65 epochs, which the line takes 17 s to pass, or 4 minutes if a server was missing.
A steeper or longer line would lengthen the time in which a loss of every disk makes `version` fall. See `TestKnownBugEpochRepeatsOnOldDisksThatAreMinutesAheadOfTheClock`.

Leads under 9 minutes or over 37 hours were at first left as they were. There are now four lines, which cover 4 s to 69 years, and a founding takes the shortest that lasts. Each at most doubles the lead.
The test gained leads of 2 and 5 minutes, 3 days and 10 years, which all failed first. A line whose length follows the lead exactly cannot work, since two foundings would then draw different lines.
For the same reason, the later of two foundings can still be the lower if the lead has fallen past 4 s, 13 minutes, 37 hours or 198 days between them.
`TestLateWitnessOfTheSameEpochInAnotherGroupRenews` had used this bug to get one epoch twice. It now sets the clock back between its foundings, and demands the same.

**The two longest lines were then taken out.** The check of that fix showed that one start with a clock a year behind put the epochs 99 days ahead, so that a later rebuild made `version` fall.
`TestClockThatWasOnceFarBehindLeavesNoLead` failed with them. Leads of over 37 hours are open again: `TestKnownBugEpochRepeatsOnOldDisksThatAreDaysAheadOfTheClock`.

## A lead that was real

Only a leader answered a seek from a superseded cluster, so a lost disk that reached only followers founded a group. Followers now answer too. See `TestLostDisksThatReachOnlyAFollowerFoundNothing`.

## A regression: a second restore freed lost disks

The check of these fixes found `second-restore-frees-lost-disks`: a lost server answered 20 for 30. Every restore renewed the time in the witness, so lost disks that had started between two restores took their successor for a rehearsal.
Only a cluster's first restore of another's backup is now dated. Dating each one that names a new cluster would have left the same hole. `TestLaterRestoreDoesNotMakeARebuildARehearsal` has both forms.
The cost is that a spare which is used for a second rehearsal keeps the date of the first. Its station can stop a site whose group was founded in between.

## A clock lost a change that a majority of disks held

**Found by** the fixer, in writing a test for "two logs that each have unconfirmed changes". Servers 1 and 2 make a change with fast clocks. Disk 2 is put back, and 2 and 3 make another. Then 1 and 3 start without 2.
They founded on the earlier log, and 2 and 3 set the later change aside, although it was on a majority of the disks.

**Cause.** Only the disks that were present were counted, and the ballot decided the rest.

**Fix.** A founding waits while its log has leapt over a rival with other changes, and the missing disks could make that rival's a majority. The status says so, and a rollback ends the wait.
Sound disks never leap over a group that committed anything, so they never wait. The cost is that such a site is down until the missing server or an operator comes, even if its clocks were right.

**Tests.** `TestRivalLogsWaitForTheDiskThatDecides`. The search now also brings the shared server back late. That failed 20 of 400 seeds on the first fix, which missed that two groups get one ballot when both clocks are behind it. See `TestRivalLogsWithOneBallotWaitToo`.

What is left is [argued separately](bug-r3-new-what-old-disks-cannot-know.md).

## The searches on new seeds

Each ran as `go test ./internal/cluster -run NAME -seed FIRST -seeds COUNT -timeout 0`.

| code | names | first seed | count | failures |
| --- | --- | --- | --- | --- |
| before the wait | `DisksAndClocks`, `WithWitnesses`, `WithOldDisks`, `NeverStopSound`, `WithFullDisks` | 710000 | 2,000 each | none |
| the first fix | `DisksAndClocks`, with the late server | 720000 | 400 | 20, which all pass once equal ballots wait too |
| both fixes | the same | 720000 | 2,000 | none |
| both fixes | `WithWitnesses`, `WithOldDisks` | 740000 | 1,000 each | none |
| both fixes | `WithOldDisks`, `NeverStopSound` | 730000 | 200 each | none |

## No clock tells a rehearsal any more

**Found by** the second reader of these arguments. A slow clock could put a real restore inside the time for which lost disks had run, and they then served beside the new cluster's station.

**Fix.** A backup names the group that made it, and the restored cluster's witness repeats that name. Only that group ignores the witness. Lost disks always found a new one, so this is a proof, and the times and ages are deleted.
`restore --rehearsal` supersedes nothing. Stopping for every undeclared restore would have broken the released promise that a running site ignores one.

**Tests.** `TestNoClockTakesARebuildForARehearsal` was the expected failure. See also `TestStationFromARehearsalLeavesTheSiteServing`. The search's rehearsals no longer get right clocks.

**Cost.** The station of an undeclared rehearsal stops a site that was founded again since the backup, or whose backup an earlier release made or restored. A rollback ends that.

### A second attempt at that cost

**What held.** A cluster's first group is older than any backup of it, so it now ignores a restore that names no group. That covers an earlier release's backup, for a site that has never been founded again.
See `TestFirstGroupIgnoresARehearsalOfAnEarlierReleasesBackup`, which failed first. A group counts as the first if no earlier one made a change, and this release has not founded it on a log.

**What did not.** A site that has restarted since its backup has just the disks that a lost one has. These were worked through, and not built:

- Keeping the names of earlier groups. Lost disks have the same names.
- Comparing the group's age with the time since the station got its witness. The station restarts in between, so that is a wall clock again.
- Shutting out only the station when the clocks suggest a rehearsal. Lost disks with slow clocks would answer from their old inventory, which is the wrong answer that was cured.
- Having the spare note the groups that stations have shown it before the restore. That is a proof, but only if a station reached the spare first, and it needs a second group in the witness.
