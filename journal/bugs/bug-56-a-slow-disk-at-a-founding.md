# Bug 56: one slow disk kept a sound majority down

**Found by** the second check of the operator's tools.

**How it showed.** After a blackout, with one server's syncs at 1.35 s, the other two were not ready a minute later. With that server dead they took 6 s.

**Cause.** Its promise took longer than a founding may. The founder gave up, and invited the same server again.

**Fix.** Half way through a founding, invitees that have not promised count as missing, if the rest are enough. A founder that runs out of time stands back for the others, and its next try is twice as long.

**Test.** `TestSlowDisksDoNotKeepAClusterDown`, with the founder's disk slow, an invitee's, and all three. On real processes the two now take 4.6 s.

**Wrong guess.** That the late invitee must be waited for as long as a missing server. It has shown its log already, and the founder's is no worse.
