# A shed query had old limits after a server's clock had stood still

**Found by** 20,000 new seeds of the field's simulation, in 3012498 and 1003005701, and then shown on real processes by `known/shed-as-a-clock-restarts.case`.

**How it showed.** One of three servers was paused with its clock while a sensor's limits went from 200..300 to 400..500. As it woke it shed a query with [200, 300].

**Cause.** A shed query gets no barrier. Its bounds rest on [a lease](bug-10-unconfirmed-inventory.md), which is timed on the server's own clock.

**Open.** Until it hears an answer to a message that left after the query came, such a server is in the state of one that was never paused. So a shed query must wait for a barrier, or have no bounds.
Giving none would take the promised physical limits from every query that a cluster sheds.
