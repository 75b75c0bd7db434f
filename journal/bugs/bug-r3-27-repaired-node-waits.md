# A repaired OPC UA node waited behind dead ones

This was a known issue. A controller with one node was repaired beside a dead one with 32, and was still unknown after 65 s.

Each try tests one node, and is followed by a rest. The choice of that node went only by how names begin, and these names have the controller at the end.
One turn in four now goes by how names end. `TestSmallControllerHasItsTurnSoonWhicheverEndOfItsNamesDiffers` failed before that.

That turn comes from the plain queue, so a round of the queue can now take four tries for each node, where it took two.

## What remains

This only narrows the issue. A node still waits for its turn if neither end of its name tells its controller, as with numeric ids.
No order can cure that, so it would take more tries. Shorter rests would take the line from the sound nodes.
We considered a second session again, and did not build it. Each hung try would abandon a session, and a small server that runs out of them locks out the site's other clients.

## Spare sessions were then tried

A prototype tried eight suspects at once after each rest, each on a session of its own. `repaired-node-named-like-the-dead` held.
But on a server that serves one read at a time, the eight hung reads queued ahead of the sound node's. It had 0 of 78 queries answered, against 64 without the prototype, so this was not kept.
