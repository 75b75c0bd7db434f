# Replay blamed the servers for a late reply that a client would not have had

**Found by** sixty new sites, in site 3044 with faults.

**How it showed.** A server was paused 5 ms before its reply was due, and the replay's caller gave `no_server`.

**Cause.** Servers send the client libraries an interim refusal for just this case. The simulation gave its caller the overtime that goes with one, but never the refusal.

**Fix.** It now does, at the handler's time and for the same sizes of reply. The refusal is judged like any other. `TestCallerKeepsARefusalFromAServerThatStopsJustBeforeItsReply` shows it.

## A second try that was shed

The next sixty sites showed a like gap, in site 3113. A server was cut off, the second tries came too late for another to begin, and the caller took those refusals as final.
The libraries keep the tightest, and wait for the first server. So does the simulation's caller now: `TestCallerKeepsItsRefusalFromEvidenceIfASecondTryIsShed`.

Both changes make replay kinder to the servers after a site had failed, and neither has had an independent check. They follow `client/race.go`.
