# A shed query could get the limits of an inventory that had been replaced

**Found by** the reading of the code for shed queries, which rest on a confirmation up to 180 ms old. It was shown among three nodes in a test, not on real processes.

**How it showed.** Servers 1 and 3 had been parted. Server 3 then stopped hearing server 2, just as that built a new inventory. For 80 ms, while the other two
answered from the new one, server 3 still took its own for the one in force.

**Cause.** The confirmation relied on the others waiting for every server that they hear. But a server followed a peer's wish for a new inventory at once,
and that peer might hear nothing of the third.

**Fix.** A server that hears one which has not built the inventory waits 400 ms before it follows a peer. The third has by then been told, or has lost its confirmation.

**Test.** `TestNoServerConfirmsAnInventoryThatAnotherHasLeft`.

**Cost.** A change takes up to 400 ms longer while two servers are parted and one of them is slow to build it.
