# A stall kept ending a pair's lease

**Who found it.** The check of the limits, on real processes and quiet cores.

**How it showed.** A standby pair polled 9,000 Modbus points behind a link of 64 kbit/s, about ten times its need. After one stall of 7 s, almost nothing was answered again. With no standby, answers were back within a second.

**The cause.** The end of a lease drops every sample and promise. After the next welcome all the sensors report anew, which is about 95 kB, or 12 s of that link. The renewals wait behind it, so the lease ends again.
The ration cannot hold the wave back, since a frame that renews a lease passes it with all of its station's reports.

**It is open, and no fix was tried.** The lease is what keeps two masters off a line, and it was found too late to test a change of it. No answer is wrong.
Two cures are worth trying. Stations whose leases have ended twice could come back one at a time. Or a renewal could leave its station's reports behind.

**The test.** The case `one-stall-blinds-a-standby-pair-for-good`, which needs three quiet cores.
