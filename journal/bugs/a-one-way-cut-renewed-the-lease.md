# A one-way cut renewed the lease

**Who found it.** The check of the fix for [moved meters](moved-meters-gave-other-registers-values.md).

**How it showed.** The holder of a standby pair also hosted a second station. Its uplink stalled while it still heard the server. The standby polled from 11.6 s after the cut and the holder until 14.8 s, and registers of 100 were answered as 600.

**The cause.** Any message from a serving server renewed the lease, from when it arrived. A server goes on writing to a process that it does not hear, and a message may be old.

**The fix.** Each shared station has a lease of its own. Only the acknowledgement of one of its frames renews it, from when that frame first left. A frame is acknowledged only while the station is still that process's, so a rival's wait begins later. A shared station sends an empty frame if it has sent none for 0.75 s that is answered at once. One whose lease has lapsed does not begin to read. No message changed, so servers of earlier releases do as well.

**What I decided against.** Pings have no numbers, and their answers look like a server's unasked news. An acknowledgement for the process's other station says nothing of this one.

**What it let me delete.** `Host.Yield`, and the driver's one lease for all stations.

**What it costs.** A quiet shared station exchanges a message every 0.75 s, where its process pinged every 3 s. It stops polling while its round trip is over about 4 s, or over about 2.5 s while a crowded server has it wait for each answer. Other stations pay nothing.

**What is left.** The first lease counts from when the process hears that the station is shared. The seeded search of custody has no stations, and so no leases: it was not widened.

**The tests.** `TestOnlyASharedStationStopsPollingWhenNoServerHearsIt`, `TestLeaseCountsFromTheLastFrameThatAServerHeard` and `TestOnlyATimelyAcknowledgementLetsALeasedStationBeginToRead`.
