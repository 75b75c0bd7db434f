# A full field link

## The problem

A field of 10,000 sensors shares an uplink of 600 kbit/s, of which ordinary queries use 370. One caller asks three exact questions a second, for 10 s.
At `d92c87f0` nothing was answered 20 s later. At `4bac3aca` a storm of requests for vouches had been ended, but 1% were answered during the burst, and recovery took 20 s from its last deadline.

A trace of each second showed why. The first three questions sent 10,000 probes within 300 ms, and the link carried about 2,700 reports a second.
Those probes carried terms for bands of no width, so each sensor then pushed every sample. The acknowledgements that would have widened the bands waited for those same pushes.

## The design

Package `flow` is one loop, much like LEDBAT's. It senses a queue by each frame's delay, and keeps a rate of probes that follows it.

- **The planner holds probes back, and not the gateway.** A plan is cut to the room that there is, and made again 100 ms later. Had the gateway queued them, every other server would have taken a held probe for a lost one.
- **It is a rate, and no window.** Lost probes and slow sensors would clog a window, and 3,000 processes cannot each have a whole probe.
- **Links that have had a queue share one rate.** Nothing says which processes share a line. A rate for each would let a plan for one station use only its process's part.
- **Plans that can wait start slowly.** No feedback can call back a first wave that leaves within one round trip.
- **Shares are tolerances.** The less a caller has had, the longer the queue that it may join, and the further ahead it may take a turn.

It replaced the store's two senses of a queue, and the 30 s hold on renewals. The fixed pace of `prospect/pace.go` stays, since it guards the servers' cores within one plan.

## What it gains

The real case, `known/mended/burst-jams-a-shared-field-link.case`, held three times in three on a busy machine. Each run answered 100% during the burst and after it, at the usual station cost.

These are the unseen seeds 101 to 108 of `go test ./internal/lab/sim/replay -run SearchOfBursts -v -first-burst 101 -bursts 8`. That search has since become `SearchOfJams`, in internal/lab/sim/overload.

| | answered during the burst | seconds to recover | longest queue |
| --- | --- | --- | --- |
| before | 3 to 78% | 0 to 4 | 254 to 3,056 ms |
| without the pacing of plans | 5 to 77% | 0 to 1 | 137 to 1,847 ms |
| without wider bands | 80 to 100% | 0 | 105 to 688 ms |
| **all** | 81 to 99% | 0 | 105 to 687 ms |

The two worst seeds have deadlines of 1 s. Of the twelve that were used for tuning, three had taken 6 to 8 s to recover, and none now takes any time.

Wider bands gain nothing there, and we nearly deleted them. They matter on a real link once a first wave has got through: with deadlines of 1 s, it recovered 4 s after the last deadline with them, and 12 s after without (one run each).
The simulation has no loss and no TCP timeouts, so judge this on real processes too.

After a restart of a field that takes 8 s to read once, the shares in the windows of 5 s were 0, 0, 0, 10 and 10%. They are now about 25, 67, 100, 100 and 100%.

## What went wrong on the way

- **Any steady delay was taken for the link's own.** It must be at some point, or a longer route would hold probes back for good. But forgetting the rate at that moment let a flood through, so now the rate only rises faster.
  Partitions also took each other's queues for it, and a burst of 28 s reached 929 ms. So a rise of under 250 ms is not believed while large plans run.
- **A link that delays each message by up to 300 ms looked full.** Bands were widened, and half of the seeds of `TestUnevenLinksDoNotKeepAPartedProcessOffItsSpare` had a refusal.
  Jitter is now learned and allowed for. Bands widen only beside large plans or a lasting queue, and a small plan heeds only a queue that is long for its own deadline. One seed in 40 still has a refusal, where none had.
- **Learning jitter all the time** took the rate's own oscillation for it, and the queue grew to 500 ms. It is learned only while nothing is held back.
- **A crowd looked like a full link**, since frames waited for the engine. In a replay of `trip` with `--cpu-time 2.5`, pushes fell by two fifths and probes rose, though such runs vary much. Only a wait of over 250 ms in the servers counts now, and that replay then finds no queue.
- **The rate lapsed while it was working**, because it kept the queue from standing. A late frame now prolongs it while probes wait.

From the earlier attempt: letting all promises lapse mended the case, but then every sensor had to be probed. Sending no probe into a long queue, with no rate, gave too little. So did a 64th of the price, and one frame of a station at a time.

## A quiet process beside a slow one

The frames of all processes make one gauge, which soon senses a shared queue. But when only a slow process speaks, its wait passed for everyone's.
The store's earlier rule had spared a process that was neither late nor overdue itself. That rule can apply to the wait that plans expect of it, and to whether its probes may leave.

The first two columns are the seconds' worth of answers that a divided site loses when its field restarts, in the scenes of `chaos/backlog_test.go`. They are means of seeds 1 to 6, unless stated. The last is of the 12 bursts among the jams 9000 to 9023.

| the rule applies to | simulated sensors | real devices | others' answers in a burst |
| --- | --- | --- | --- |
| neither | 6.0 | 7.2 | 85.5% |
| **the wait** | 6.1 | 7.1 | 85.4% |
| the probes (two seeds) | 6.3 | 8.2 | |
| both (two seeds) | 12.9 | 12.2 | 85.3% |
| both, but not for a process that is under 5 s old, or has had a queue | 7.0 | 7.1 | |
| both, but not for one that began during a queue, or has had one | 13.3 | 12.1 | |

So the probes of a quiet process still wait while the shared gauge shows a queue that is too long for them. Any prompt frame ends that for at least 80 ms.
The jams did not show the harm, so judge such a rule by those scenes too.

## What is left

- **Exact questions with deadlines of under 1.5 s** are not started slowly. With 1 s, their first wave blinded the real site for 13 s. Starting them slowly would delay such plans on every wide link.
- **Processes still move** once or twice as a queue begins, since that looks like a cut link. The servers then allow for the queue before they call. The field's own rules are unchanged.
- **Vouches are not paced**, apart from one request in each passage of the queue. A link that is too narrow even for them had about 5 times the usual station cost in its worst second.
- **Real devices are not paced**, and each partition has a rate of its own.
