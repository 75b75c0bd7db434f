# Replay blamed the servers for a late reply that a client would not have had

**Found by** sixty new sites, in site 3044 with faults.

**How it showed.** A server was paused 5 ms before its reply was due, and the replay's caller gave `no_server`.

**Cause.** Servers send the client libraries an interim refusal for just this case. The simulation gave its caller the overtime that goes with one, but never the refusal.

**Fix.** It now does, at the handler's time and for the same sizes of reply. The refusal is judged like any other. `TestCallerKeepsARefusalFromAServerThatStopsJustBeforeItsReply` shows it.

## A second try that was shed

The next sixty sites showed a like gap, in site 3113. A server was cut off, the second tries came too late for another to begin, and the caller took those refusals as final.
The libraries keep the tightest, and wait for the first server. So does the simulation's caller now: `TestCallerKeepsItsRefusalFromEvidenceIfASecondTryIsShed`.

Both changes make replay kinder to the servers after a site had failed, and neither has had an independent check. They follow `client/race.go`.

## What is left

Of sites 3001 to 3180 and 3201 to 3260, run on the builds of their time, three more are not valid: 3134, 3135 and 3201. None had a wrong reply.

In 3134 four queries end with the physical limits. An interim refusal rests on the evidence only if the engine has left one by then, which it had not in a like scene. No fix was tried.
In 3135 a query of 3 s is refused after 2 s beside sensors that take 2.3 s, and in 3201 two refusals of a min are loose. Neither was traced.
