# Adding a server beside a dead one stopped all answers

**Found by** the check of the suspects in the core.

**How it showed.** With one of three servers dead, adding a fourth made the two sound ones refuse everything for 2 s, and all evidence was thrown away.
Going from one server to two did the same.

**Cause.** The replicas listed a server as soon as the registry gave it a vote, before it had copied the evidence. That raised the majority to three.
A joining server does not count itself, so it needed three of the other two, until a new generation began.

**Fix.** A replica puts off a list that only adds servers until they are live. They join under the old list. That is safe for the same reason that
a server may be slow to apply the registry's log. A list that removes a server is never put off.

**Test.** `TestAddedServerRaisesTheMajorityOnlyOnceItCounts`.

**Cost.** If an added server dies before it has caught up, the evidence stays on a majority of the old list until it is back or removed.

**Not taken.** Holding back the registry's promotion would have tied its log to the replicas, which it otherwise knows nothing of.
