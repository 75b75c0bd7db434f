# A late first value kept its probe in flight

**Found by** the check of the site at its peak.

**How it showed.** After a process with 4,000 fed sensors restarted, their sum was refused for 13 to 17 s, although all had values and the link was idle.

**Cause.** The server probes each sensor of a new station. One that has no value yet replies later, with a later sample. A reply that begins too late may be another probe's, so it did not end this one, which stayed in its process's backlog. A process that owes over 512 replies gets no second probe for any sensor, and the count halves only every 5 s.

**Fix.** Whether a probe's samples have come, and whether its sensor has replied, are now two facts. Any reply that reaches the probe's last sample leaves the backlog, and lets the next probe through.

**Cost.** None that replays show.

**Test.** `TestReplyThatBeginsTooLateStillLeavesTheBacklog`.
