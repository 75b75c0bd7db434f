# Old assignments were believed

**Who found it.** The checks of the operator's tools and of earlier leads.

**How it showed.** After the servers were put back to a release with no assignments, a field process kept its saved list. The servers closed its links for good. And a server that was parted from the leader listed a station under its old process.

**The causes.** A process kept its share until a server sent another, which that release never does. The route of the list did not catch up first, as the other lists do.

**The fix.** A process drops its share when it meets such a server, unless another shows that the site is at level 2. The route catches up.

**What it costs.** A server with no leader refuses `process list`.

**The tests.** `TestShareEndsOnlyIfNoServerHasAssignments` and `TestServerThatIsPartedFromTheLeaderGoesByTheLatestAssignments`.
