# A very short pause made an alarm hold early

**Found by** the standing questions' search, whose judge then excused it.

**Cause.** A server whose clock stands still too briefly for a witness to tell understates the age of its result. Another server then takes too much time to lie between that round and an earlier one.

**Fix.** When a run is cut to fit a round of another clock, the longest unseen stop is taken off: a round trip between the servers, and 50 ms. That never makes a run shorter than it was.

**Tests.** `TestNoRunGainsByAStopThatGoesUnseen` adds many such stops, and the judge no longer excuses a long run. The old code failed 3 seeds of 1,400. `TestUnseenStopDoesNotLengthenARun` shows the cause.
`TestRestartedServerCutsARunAtANoThatItHearsOfLater` now wants a run that is 50 ms shorter.

**Cost.** An alarm holds that much later for each change of asker during its wait. That tipped seed 91021 of the search with changing members over its limit, after 1.2 s in which nothing was asked.
It is now `TestKnownBugQuickChangesOfMembersDelayAnAlarm`. The other 1,399 new seeds passed.

**Left.** Two rounds that are closer together than such a stop can still be shown in the wrong order.
