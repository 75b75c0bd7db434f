# The registry's simulation judged a cluster in the middle of a handing over

**Found by** 20,000 new seeds of `TestChaos`, of which 106890 and 117929 failed.

**How it showed.** A proposal to the healed cluster ended with "this server is not the leader".

**Cause.** The test. In both, the leader had been asked to remove itself a third of a second before the faults ended, and passed the lead on once its links were back, as it should.
The test waits until no change of servers is in hand, and a handing over is in no list of requests. The refusal is true, and a real server sends the change on to the next leader.

**Fix.** That wait covers a handing over too, within the same 10 s. No seed is exempt, and all that is demanded afterwards is unchanged.

**Test.** `TestChaosSeedsThatOnceFailed`.
