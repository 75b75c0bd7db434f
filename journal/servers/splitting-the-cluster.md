# Splitting the cluster package

**The problem.** `internal/cluster` did three jobs in one namespace: it stored a log, it judged whose log should lead, and it ran Raft. The second had grown one
bug at a time. Seekers, rivals, strangers and strays were four maps of what had been heard, and each was filled and emptied by its own rules. Witnesses were about to add to that.

**What we did**, in four steps.

1. A Raft group's number became its **ballot**, since servers promise to accept none lower. "Generation" now means only an era of evidence. Disks keep the old key.
2. Histories and the ranking of logs moved to `cluster/lineage`, which imports nothing of Raft.
3. The log's content and its files moved to `cluster/disk`.
4. The four maps became `lineage.Heard`, which holds each process's last word once. Whether that makes it a rival or a stranger is worked out when it matters, against the server's own log.
   `View.Decide` turns a word into one step, such as join, found, wait or stand aside, and `Member.actOn` takes it.

We kept the decision driven by each word as it comes. A function of the table alone would be simpler to state, but would act again on a leader's call that is up to 0.9 s old.

**How we knew that nothing changed.** For the occasion, the tests' world printed its count of events, and a checksum of every message with its time. Of 805 runs, 804 were the same after step 3.
The other ranges over a map. Step 4 took two repeated fields out of a message, so only the counts could be compared, and the same 804 agreed.
One thing does differ: a server and a stray with its number no longer overwrite each other's word.

**What went wrong.** Exporting a snapshot's `encoded` and `state` fields put them into its JSON header, and reading that back emptied them. The tests of real files caught it.
A blind rename also took "the field's generation" in a test's name for a ballot, which is the very confusion that it was meant to end.

**What it did not do.** `cluster` is down to 3,100 lines, beside 1,300 in `disk` and 540 in `lineage`. But `Member` has 136 methods, where it had 125 before permits, witnesses and asides.
The two rounds of a founding, and the transfer of snapshots, could each be a type of its own.
