# An inventory was acknowledged before it was in force

**Found by** a long run of real servers under faults, once. An apply that retired a sensor returned 200. Five queries that were sent after that got replies from the version before, for about 35 ms.

**Cause.** A change was acknowledged once the servers' registries had applied it. A registry waits for its engine to take the inventory on, unless the engine is not ready, on the ground that such a server "answers from none".
That holds only until it is ready again. If no engine was ready, none has agreed on the new version, and barriers pass under the old one until they do.

We found this by reading, and did not repeat the run, so we infer that it is what happened there. We did show the gap on three nodes: two built a version while out of touch and the third did not, and after the cut healed one answered from the old version in 11 of 12 timings.
The simulation missed it because it has no acknowledgement of a change, and checks only that replies never go back to an older inventory.

| option | why or why not |
| --- | --- |
| The registry always waits for the engine | An engine that is not ready may need later entries of the log to become so. |
| A server that has built a version passes no barrier until it uses it | Every edit would hold up queries for as long as the slowest server takes to build it. |
| **Acknowledge by what the engines use** | It costs no query anything, and a change waits only where it would have been acknowledged too soon. |

These were weighed by reasoning.

**The rule.** A change of the inventory succeeds only once the leader answers from it, since every barrier then waits for it. If that takes over 10 s more, the outcome is `unknown_outcome`. Each other server counts as unconfirmed until it answers from it too.

**Left.** A server that has just been admitted afresh takes its newest inventory without agreement. If it is also the leader, a change could succeed a moment early, and would name the other servers as unconfirmed.

**Tests.** `TestInventoryIsAcknowledgedOnlyOnceQueriesAreAnsweredFromIt` covers an apply, a patch, a mark and a restore. `TestServerThatStillAnswersFromTheOldInventoryDoesNotConfirm` covers the other servers. Both fail on the old rule.
