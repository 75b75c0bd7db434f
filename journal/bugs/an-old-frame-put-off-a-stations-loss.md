# An old frame put off a station's loss

**Found by** seed 1091000333 of the simulation, which the last round had left failing, with no test.

**How it showed.** A station of on-demand sensors was cut off while a server was paused. That server went on bounding them by their rates for 3 s after the others had put them at their limits.

**Cause.** There were two. A frame counted as held up only for its time on the field link, so one that had waited 5 s for the paused server was a sign of life at its waking. And no frame counted as held up for over 3 s, since the first after a stop of the station's clock looks the same.

**Fix.** The wait in the server counts too. The station still has a second in which to show that it is there. If it does not, its silence counts from when the frame really left.

**Wrong guess.** We mended the cap first, from reading. The same ten replies were still too narrow, and a trace of that server's frames showed the other cause.

**Test.** `TestHeldUpFrameDoesNotPutOffTheLossOfItsStation` runs that seed.
