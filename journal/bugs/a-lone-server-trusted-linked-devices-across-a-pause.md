# A lone server trusted linked devices across a pause

**Found by** the last check of a record, on real processes. The release has it too.

**How it showed.** A lone server and a station of linked devices shared a machine, which was paused with its clock stopped. Its links to other field machines came back a moment after it woke.
Fresh queries then got values from before the pause. In seven pauses, 63 replies were untrue.

**Cause.** A query about only the server's own stations does not wait for the witness, since their samples stand still with the server. A linked device goes on sampling by its own clock.

**Fix.** A query that has a linked sensor waits for the witness, as one with an on-demand sensor does. A stop that the witness proves then voids the linked samples from before it, at each station that shares the server's clock.

**Wrong guess.** We first made only the query wait. The simulation passed, but real processes still gave 110 and 119 untrue replies in two runs. A server sees a station's stop by how that clock falls behind its own, and a shared clock never does.
With both parts, the same two runs had none, in about 10,000 replies.

**Cost.** On such a site, those queries take a round trip to the witness, and are refused while none can be heard. After a stop they wait for the next sample. A site with no field process on another machine still has no witness, as the manual says.

**Tests.** `TestLinkedDeviceOfALoneServersMachineAwaitsTheCheckOfItsClock` fails without either part.
