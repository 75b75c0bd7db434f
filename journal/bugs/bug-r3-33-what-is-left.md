# Bug 33: what is known of its open cases

None of these was fixed at the time. [The report numbers](report-numbers-fell-after-a-move.md) and [most of the division](unreachable-counted-too-few.md) have been since.

**`dividing-uncounts-a-dead-meter`** failed 7 runs of 36 on a busy machine. Four lost one reply, and three lost 5 s. All the replies that we looked at came from the last server to restart, beginning with its first.
By reading, a server that helps to found a generation serves before `recollect` has brought the others' traces, which would explain the single replies.
`adoptSilence` also ignores a trace if the sensor has been heard and is not yet silent again. That may explain the 5 s, since those first replies had probed the meter.
But letting it take the trace of a sensor that reads badly did not help: three runs of four failed on a very busy machine, one of them for 5 s.

**`report-numbers-fall-after-a-move`.** A station's first incarnation rises with its own roster, so the one that gains a sensor may be below the one that lost it.
The sum of all rosters would order them with nothing new to store. But once that sum is 32,768 above a station's own, a server of 8a76d5be takes the incarnation for implausible. So it needs a new level.
We built it without one, in `firstIncarnation`, and the case held 3 runs of 3. It was not kept: by arithmetic, nine edits of all 4,000 stations would pass that bound, and the site could then not go back.

**`idle-station-not-counted`** needs a heartbeat from each idle station, as on-demand ones have. That is a frame each 3 s, or 1,333 a second for 4,000 idle stations.
We built that, by taking the test for on-demand sensors out of `tell` and `SilentAt`, and the case held 3 runs of 3. At a twentieth of full size, the field cost of `day` stayed at 411. That of `lone` rose from 10,008 to 10,566, and its bytes by 13%.
It was not kept. A station would pay while nobody asks, and by reading, a sound idle station of 8a76d5be would count as lost. So a station must first be able to say that it sends heartbeats.

**`refusals-beside-a-faulty-field`** (bug 34) still has 9 bad refusals. The meter's signal is due after 250 ms, and probes of 500 ms must leave by 267 ms.
So the cut cannot be found in time, and only [keeping the others nearly exact](bug-44-refusals-beside-faults.md#what-is-left) would answer.
