# The registry's rules belonged to its operations, and a restore missed several

**Found by** the check of the operator's tools, and the review of the design.

**How it showed.**

- A restore took a source's heartbeat away, and a dead meter was then answered.
- It gave a station back to a process that had lost it, if that had been the last assignment.
- Its dry run did not name a role or an assignment that the backup lacked.
- A capacity could be lowered below an alarm's margin, which then held for good.
- Turning the label `11.0` into the number 11 cut its group off from its capacity.
- A repeated `group remove`, `role remove` or `process unassign` passed for confirmed.
- A repeated restore did not say that the first had given the secrets, and nothing gave others.

**Cause.** Each operation chose its own checks, and the restore listed the state's parts by hand.

**Fix.** `checkStep` judges the state that any change would leave, and dry runs call it too. A table in `admin/parts.go` says what a restore does to each field,
and one function compares every list by name. The dry run also shows the audit entries that the site lacks, which covers holds and acknowledgements.
Groups are respelled in the change that respells their label. The command handles an unconfirmed repeat where it makes any call. `--revive` replaces a restored secret.

Reading for the same mistake found three more. A restore could give a token a signed-in person's name, or take the questions past their totals.
`Covers` ignored groups' numbers and holds, so a log that differed only in those was dropped and not set aside.

The flag for assignments says that there has been none, and not that there has been one. An older snapshot lacks it, and must then restore nothing.

It deleted five calls of checks in the operations, and two copies of the handling of repeats.

**Cost.** On a running site with credentials, a backup from before a source was mended is refused. Its rows can be mended and applied.
An edit of the sensors resolves each question with a margin once more.

**Tests.** `TestRulesHoldAfterAnyChanges` in lab/sim/changing draws every operation, at every level. It failed on three seeds in four before the fix. Also `parts_test.go` in server/admin.
