# A server judged by an inventory that it could not confirm

**Found by** the checks of the clients, of the evidence and of the operator's tools, each on its own.

**How it showed.** A server that was cut off, had just woken from SIGSTOP, or was parted from the registry's leader alone refused a sum of 4,850 with [0, 100],
and answered 400 `no_match` for a feeder that the others had. Clients kept that refusal as the narrowest, and took the 400 as final. The parted server also said that it was ready.

**Cause.** Only answers waited for a barrier. Refusals at the limits and mistakes came from whatever catalog the server had, and `Ready` was a flag that the engine had last set before the pause.

**Fix.** `Node.ConfirmsInventory` says without a barrier that no later inventory can be in use: a majority has answered within 80 ms, none has told of a later version,
and the engine has ticked within 100 ms. Peers wait 200 ms for a silent server before they move on without it, which is what makes this hold.
Every refusal that rests on no evidence passes through `node.Unbegun`, and has the widest finite bounds unless that is so. A mistake that another inventory could cure waits up to 250 ms for confirmation, and is otherwise 503.
A server that lacks the inventory in force is unready, and sends the field away. The command, the console and the metrics show such a refusal as unbounded.
A `no_quorum` for a query that had passed its barrier keeps its evidence, since its inventory was confirmed within its window.

**Tests.** `TestOnlyAConfirmedInventoryBoundsARefusal`, `TestFieldLeavesAServerThatLacksTheInventory`, `TestUnconfirmedInventoryBlamesNoQueryAndBoundsNoValue`, `TestShedLinesLoseTheirBoundsWithTheMajority`.
The simulation now holds every bounded refusal to the newest inventory that any reply has used. Both checkers take an unbounded refusal only if it says nothing else, and never count it as good.

**Cost.** Queries that are shed while an inventory is being built have no bounds, and mistaken ones are then slower to be told so.

**Wrong turns.** A lease counted from the echo of a beat would be exact, but never holds between servers that are 200 ms apart. So a query that is shed is judged on what was heard up to 180 ms ago.
With only the replies mended, the case of the parted follower was inconclusive in one run of five: the new meters were never read. A station that talks through that server cannot be told of them, hence the last part of the fix.
