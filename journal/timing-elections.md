# Timing elections

**Problem.** A lost leader may cost at most 500 ms of refusals, and the new one needs most of that to hear from the field. Raft's
own timeout is drawn between one and two periods from a source that cannot be seeded.

**Choice.** Followers' Raft clocks are never ticked. The member tells Raft to forget a silent leader after 130 ms, and campaigns
in a fixed turn. A closed connection skips the wait.

**Wrong guesses.**

- I left the leader's check of its quorum to Raft. With a leader that could send but not hear, one simulated run still had no
  successor after 310 ms, because the check runs once a period and the followers saw nothing wrong. The leader now times its own
  quorum, resigns and says so. The worst of 100 runs became 158 ms.
- I thought that cutting a 60 MB proposal into 256 KiB entries, and applying it on another goroutine, would keep the heartbeats
  steady. The worst confirmation still took 259 ms. The suspect was a garbage collection waiting for one long copy, which cannot be
  interrupted. With the copies cut up too, the worst was 60 ms and 23 ms in two runs, on a busy machine. I did not trace it to be sure.
