# The scope of an expired token blocked an edit

**Found by** reading the code.

**Cause.** An edit may not give a token's scope another meaning. Expired tokens stay in the list, and were checked like the others.

**Fix.** A token is passed over once both the leader's clock and the median of the clocks in reach call it expired. The leader's alone would not do: if it were ahead, a live token's scope could change.

**Test.** `TestAScopeBlocksAnEditUntilMostClocksCallItsTokenExpired`, which was seen to fail first.

**Cost.** One round trip, only for an edit that such a token would have blocked.
