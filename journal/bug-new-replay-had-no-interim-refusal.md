# Replay blamed the servers for a late reply that a client would not have had

**Found by** sixty new sites, in site 3044 with faults.

**How it showed.** A server was paused 5 ms before its reply was due, and the replay's caller gave `no_server`.

**Cause.** Servers send the client libraries an interim refusal for just this case. The simulation gave its caller the overtime that goes with one, but never the refusal.

**Fix.** It now does, at the handler's time and for the same sizes of reply. The refusal is judged like any other. `TestCallerKeepsARefusalFromAServerThatStopsJustBeforeItsReply` shows it.
