# One full disk froze a ready server, and kept a sound one out

**Found by** the check of the operator's tools. Both come from [the fix for full disks](bug-33-full-disks.md): such a server votes and answers heartbeats, and acknowledges nothing. A hung disk does the same.

## A ready server applied nothing more

**How it showed.** A follower's disk was full, and the leader changed. The follower stayed ready. It gave a new token 401 and wrote an old backup with status 0. Five of nine new standing questions were its share, so no server asked them.

**Cause.** A new leader feeds a follower only after its first acknowledgement. The commit index in a heartbeat stops at what the follower has acknowledged, so it could not know.

**Fix.** A heartbeat also carries the leader's own commit index. A follower that stays behind it for 1 s is treated like one that hears no leader.
Such a server no longer tells the others that it takes a share of the questions. That also mends a follower whose link to the leader is cut, which silenced new questions in the same way.
It still answers queries, which check its inventory by themselves, and shows the questions that it knows.

**Tests.** `TestFollowerThatTheLeaderNoLongerFeedsIsNotReady` and `TestNoQuestionIsLeftToAServerThatHasNotHeardOfIt`.

**Cost.** While there is no leader, each server may ask every question.

**Not chosen.** Feeding the follower without acknowledgements means going round Raft's own flow control. Having it leave its seat would stop all queries when every disk fills at once.

## A sound server never rejoined

**How it showed.** One disk of three was full and had missed a change. A sound server was restarted, and was not ready after 45 s. No token could be revoked. Stopping the full server cured it.

**Cause.** A restarted server gets its vote by a commit, which needed the full disk. That server's heartbeats kept the leader in place, so the two sound disks never founded.

**Fix.** A leader that has committed nothing for 10 s leaves its seat, if those who hold its whole log and those who are free to found with sound disks are a majority. Leaving is as safe as a restart.
The time does not run while it sends a snapshot, which a founding would start again.

**Tests.** `TestOneFullDiskHoldsUpNoRejoinOfASoundServer`, with the full disk in each role, and `TestLeaderStaysWhileNoMajorityOfDisksCouldFound`.

**Cost.** On real processes the server was ready after 15 to 17 s. The founding refused queries for about 0.1 s.
