# A relayed reply did not age on its way

**Found by** a tester's record of a divided site, in which `sample_age_ms` was about 30 ms too low in three replies. Three more runs gave three more such replies, and the two that we traced were each about one sensor.

**Cause.** A query that lies in one partition is passed whole to a replica. The relay added the time for which it held the reply, but not the time that the reply had spent on a link or in a busy server's queue.

**Fix.** The replica says when the query arrived. The relay adds all of the round trip that the replica does not account for. An older replica does not say, and its ages are as before.

**Test.** The judge of package `span` had excused a reply's time on the way. It no longer does, and seed 13 of `TestRepliesAreTrueUnderFaultsAndAnswersReturn` then failed on the old code.

**Cost.** Such an age is too high by the time that its query took to reach the replica.
