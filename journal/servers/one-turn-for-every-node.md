# One turn for every node

Partitions will put many nodes on a server. Before that, the server and the simulation each had their own copy of a node's turn: take the inputs, pass on the ledger and the members, tick, and publish a status.
The copies had drifted, so the simulation was not running four of the server's rules:

- The registry's index is read before the inputs are taken, so that a new replica finds its inventory in the queue.
- A new inventory is published in the middle of a turn, before any reply from it can leave.
- A server does not call itself answering until it has had its vote.
- The wall clock is read again each second.

`host.Runner` now holds the turn, and `host.Host` holds the runners by partition. An input is a function that is handed its node, so code on other goroutines has no need to hold one.

| option | why not |
| --- | --- |
| One `Host.Tick` that steps every node | It leaves a server on one core, and one stalled node would stall all. |
| A method on the host for each of the node's | It adds a dozen methods that only pass their arguments on. |
| Queues inside the host | The server's are bounded channels that hold a socket back, and put frames before queries. A paused simulated server needs a queue with no bound, and must never block. So each side keeps its own, behind `host.Loop`. |

So the simulation still takes frames and queries in the order of their arrival. Its callers also still judge a server's health from the node, and not from the published status.
The rule for when breaches are copied aside is still written on both sides, because the server's is bound up with its file.

At this point a server still had one node. [The others came later](../planning/hosting-many-partitions.md).
