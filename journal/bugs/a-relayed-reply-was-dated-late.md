# A relayed reply was dated late

**Found by** the last round's check of the promises, which then weakened the manual, and shown again by the check of what the project admits.

**How it showed.** On a divided site, a server that held no copy of a counter's partition stalled for 300 ms. Its answer had a value that had been replaced up to 300 ms before its `instant_ms`. Once, on starved cores, an `instant_ms` was also 3 ms after its reply had come.

**Cause.** The relay has the instant on the replica's clock. It put that on its own as if the reply had taken no time on its way. That is the right bound for its barrier, and it was used for the date as well.
The second symptom has a likely cause in a loop that reads its own clock and then the wall clock, and can lose its core in between.

**Fix.** The replica dates its reply by its own wall clock. The relay keeps that date unless the messages refute it. It then takes the latest that they allow, which the replica's next beat makes tight. A replica of an older release gives no date, and gets that bound too.
A pair of readings of the two clocks counts only if they are within a millisecond.

**What we did not use.** Bounds from earlier messages would be tighter, but are wrong if the replica's clock has stood still since. Asking again through a coordinator would be exact, but doubles the work just when servers stall.

**Cost.** None on the links. Where wall clocks differ, the date can be off by that difference, or by the time that the messages took if that is less.

**Tests.** `TestRelayedReplyKeepsItsInstant` and `TestStallBetweenTheTwoClocksMisdatesNoReply`. The simulation now holds every `instant_ms` to the evidence behind its reply, and the old code failed that within its first seeds with partitions.
