# A dry run of a restore named version 0

**Found by** a tester of the operator's tools. It came with this round's fix for bug 26.

**How it showed.** `restore --dry-run` printed "Dry run against version 0", so its version could not be given to `--if-version`.

**Cause.** A restore clears its report each time that it is planned, since a revocation may overtake it. The dry run had put the version there first.

**Fix.** The version is set after planning, as it is for a real change.

**Test.** A row of `TestAnOperatorsDay`.
