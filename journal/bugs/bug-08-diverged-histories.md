# Bug 8: histories that had diverged were ordered by number

**Found by** the check of the operator's tools. The registry's simulation had met part of it, and had been made to avoid it.

**How it showed.** A site was rolled back to Monday's disks and confirmed changes. One of Wednesday's disks came up in a later blackout, had the higher generation, and erased them.
Two leaders had one epoch. A revocation on a disk that booted late was overwritten. The 5 s wait for the best disk was skipped if one server had booted early.

**Cause.** Generation, term and index order logs only while no disk goes back. Nothing on a disk said which changes it held, or which were confirmed.

**The rule.** A log's history lists the last change of each leader that made any, as group, term and index. By Raft's log matching, a log that has that entry has all before it.
It also holds the last change that was on every disk. A *outranks* B if B lacks A's last confirmed change and A has B's. That cannot go round in a circle, since A's then lies deeper in the tree.
Otherwise the later founding wins, and a generation is now at least the microsecond of its founding.

**Why it is safe.** While no disk is lost, a later generation has every committed change of an earlier one, so nothing earlier outranks it and the order is the old one.
The clock only raises generations and epochs. Giving way is leaving a seat, which a restart does too.
Before a snapshot of another group replaces a log whose last change it lacks, the file gets a second name, so no choice erases anything.

**The rest of the fix.**

- A change is reported as confirmed only when the record of that is on every disk too.
- The wait counts from when a majority of sound disks gathered.
- Revoking a token adds its fingerprint to the revocations, which only grow, and which a server shares before it is ready.
- The log is format 3. An older one becomes a single run with nothing known to be confirmed.

**Tests.** `TestConfirmedChangesOutlastAnAbandonedLine`, `TestFoundingWaitsFromWhenTheMajorityGathered`, `TestRunningGroupGivesWayToConfirmedChanges`, `TestUnconfirmedChangeOfALateDiskIsSetAside`,
`TestOrdinaryRestartsSetNothingAside`, `TestChaosWithOldDisks` and `TestLateDiskKeepsItsChangesAsideAndItsRevocationsInForce`. `TestChaos` no longer avoids the forgotten generation.

**Cost.** One more round of syncs for each confirmed change.

**Wrong guesses.**

- An earlier entry says that the reuse of an epoch cannot be mended among servers with no trusted clock. That is so, but promise 4 trusts the clock already.
- The first design kept the ancestry of foundings. It could not say whether a deposed leader's last entries were in the other log, and would have set a log aside after ordinary restarts.
- "The later founding wins" let a lone old disk, which confirms whatever it is given, stop a running majority. Hence the rule for a lone server.

**What the attempt to break it found.** A history keeps 64 runs, so after more leaders than that the best disk could not show that it had the old disks' last confirmed change, and lost.
A change that is older than all its runs, by index and by term, is now taken to be in it. `TestConfirmedChangesWinHoweverManyLeadersAgoTheOthersStopped`.

**A false conflict at the upgrade**, found by the first attempt too. A server that had missed a founding under the last release set its log aside, since logs of that release name no changes.
Such a log's content is now compared with the cluster's, once the server has caught up, and it is deleted if nothing is missing. Where a question or token may either have been added since or removed there, it is still reported.
`TestLogWithNoHistoryIsKeptAsideOnlyIfSomethingIsMissing` and `TestStateCoversOnlyWhatItIsKnownToHave`.

**Left.** Tokens that were revoked under an earlier release have no fingerprint, so those revocations are set aside and not merged.
