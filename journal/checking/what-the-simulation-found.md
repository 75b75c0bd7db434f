# What the deterministic simulation found

**Shape.** A trial is up to 30 sensors on 3 or 5 production servers, for 17 to 29 virtual seconds in steps of 2 ms. It takes
about 0.1 s of CPU, over half of it in Raft. Small grids were chosen because one wrong sensor cannot hide in the slack of hundreds of others.
Under a bad reading the hidden truth is moved to a physical limit, so that any narrower claim is soon convicted.

Bugs are planted by rewriting messages and events. Switches in the production code would have been more like real mistakes, but
they would ship. The four planted bugs were caught by seeds 1, 1, 3 and 15.

**Broken promises.** No seed has shown a wrong interval. Two faults gave true but stale ones.

| how often | what happened | fix |
| --- | --- | --- |
| 44 of the first 300 seeds | A report's frame was lost. The snapshot that followed carried its promise and was acknowledged, but the leader kept the older promise's evidence for that sample. | A promise whose report was missed wipes that sensor's older evidence. |
| 1 in 20,000 | A slow sensor's report 9 reached its station after report 14 had been acknowledged and the leader had changed. The new leader widened it by the declared rate. | A station forwards no report older than its last snapshot. |

The first could have been made to vanish by leaving snapshots out of the record of acknowledgements. That was tried only to confirm the cause.

**Needless refusals.** Demanding answers after healing found more than the promises did. Nearly all were state that only traffic
would correct, where that same state kept the traffic away.

| what happened | fix |
| --- | --- |
| An idle field process missed a greeting, and never looked for the new leader. | A process that hears nothing for 3 s seeks the leader. |
| An idle process talked through a follower that then died. | The same, and orders follow the route of the session's last message. |
| Only frames could change a relayed route, so an idle process was lost when its relay restarted. | Its first seek after a silence sets the route. |
| A link timed during a bad spell looked too slow to probe, so it was never timed again. | It is timed again after 2 s of idleness. |
| A restarted station never corrected the lag that it had reported before. | An unknown lag stands for the declared one. |
| The push that told of a bad sensor's recovery was lost, and the query was refused while the probe was in flight. | That probe is waited for. |
| A round gave a sensor up, waited for others, and refused without looking again. | Blockers are read once more before a refusal. |
| A minimum was one rounding error too wide, and the planner saw nothing to probe. | The planner aims just inside the accuracy. |

**Wrong turns.** The first fix for the lost report let the newer promise overwrite evidence from its first sample. That failed on 2 of
5,000 seeds once `shaped` made promises that start at the next sample. The first fix for the missed greeting was to repeat it. The next 3,000 seeds showed the dead follower, which that
does not cover. The first fix for the late report made a station panic on about 7% of seeds, and it was pushed before
the tests' output had been read.

**Outcome.** Before `shaped` was added, seeds 1 to 20,000 all passed at commit c4c718d, with 2,862,163 answers and 2,683,293 refusals judged.
Earlier full runs had 9, 3 and 5 failing seeds, apart from the one with the panic. They all passed again at cf340ee,
once field frames had been taken off the Raft log.

**A vouch that nobody asked for.** Between releases we had run only the first few thousand seeds. A full run at `29f5cd6` failed seed 9637, as did the third release.
An order with no lease counted as a lease for the sample in which it was sent, so a question waited a third of its deadline for a vouch, twice, and was refused.
It needs a station that is sent acknowledgements often and is asked about seldom. All 20,000 seeds passed at `12acabb`.
