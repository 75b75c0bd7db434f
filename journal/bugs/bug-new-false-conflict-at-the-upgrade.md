# A false conflict at the upgrade

**Found by** the attempt to break the fix of [bug 8](bug-08-diverged-histories.md).

**How it showed.** Under the last release a server was away while the others restarted and removed a standing question. After the upgrade it set its log aside and reported changes that the cluster might lack. Nothing was lost, and it served.

**Cause.** Logs of that release have no history, so only their content was compared. A question that one log alone has may have been removed from the other, or may never have reached it.

**Fix.** Every change has always had a random identity, of which the registry kept the last. It now keeps the last 1,000, and the upgrade's replay of the old entries fills that list.
A log whose last change is in the list has nothing that the cluster lacks.

**Tests.** `TestStateCoversOneThatItsLogHasPassedThrough`. `TestStateCoversOnlyWhatItIsKnownToHave` now runs with and without the list.

**Cost.** Up to 9 kB in a snapshot.

**What cannot be fixed.** The old release drops those entries whenever it takes a snapshot, as it does at a founding and a rejoin. Take two sites that start with the same inventory.

- In one, question A is added on all three servers. Server 3 goes away, A is removed, and the others restart.
- In the other, A is added too, and server 3 goes away. The others' disks are put back to before A. Question B is added and removed, and they restart.

In both, server 3 has A at revision 2, and the others have a snapshot with no question at revision 3, under a random identity. In the second a confirmed change is missing, and server 3 has its only copy.
Whatever drops that log in the first site drops it in the second, so it is kept and reported in both. `known/false-conflict-at-the-upgrade.case` is the first site.
