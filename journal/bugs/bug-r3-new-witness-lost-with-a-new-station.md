# A process that gained a station lost its witness

A second check of the operator's tools restarted a field process with one more station, beside old disks. They answered 10 for a sum of 20.

**Cause.** The witness file is named after the first station, and the new one sorted first.

**Fix.** The file lists its process's stations. A process takes the latest witness that was saved with any of its own, or failing that, one from an earlier release. Taking the latest of all would let two clusters that share a folder erase each other's.
`TestWitnessOutlastsChangesOfStations` shows it.

## Three smaller finds of that check

- `credentials list` left out a key whose folder had been moved. It now reads the authority's records too. See `TestKeyIsListedUntilItIsRevoked`.
- An administrator's token with a budget could add a standing question, since only operators were checked. See `TestAdministratorWithABudgetAddsNoQuestion`.
- A permit to roll back, left on a server that was down, caused a second rollback at its return. It is now spent if the running group has had one since. See `TestPermitOfAServerThatMissedTheRollbackMakesNoSecond`.
