# A woken publisher showed an old all-clear

**Found by** the check of what the manual admits.

**How it showed.** The publisher's machine stood still for 10 s, with its clock. For up to 2.4 s after waking, SCADA read `no`, although the limit had been passed 9 s before.

**Cause.** The board judged a reply's age by its own clock alone, to which such a pause takes no time.

**Fix.** Only the order of events can show that a reply is from after a pause.

- A Modbus read waits for a poll that was sent after it came, or until the old word's lease has ended. It brings that poll forward. The connection's reads of the next 250 ms share it.
- A good MQTT message is repeated only after a later poll, and a new session waits for one.
- After such a pause a later round could seem earlier than the one on the board, and be ignored as a lagging server's. Its server's clock now settles that.

**Tried.** Letting every greater instant win would bring an answer back after a refusal that has no instant. Answering `unknown` after a short wait would blind a site whose link is slow.

**Cost.** A read waits for up to 100 ms and a poll, and for up to 5 s once when every server is lost. Busy masters can raise the polls from four a second to ten. While no server replies, good MQTT points are not repeated.

**Left.** A pause can fall within those 250 ms, or between a poll and its messages. A poll for each read would close the first, but make a scan of 10,000 points take minutes.

**Tests.** `TestAMasterIsShownNothingFromBeforeItsRequest` and the others in internal/server/publish/pauses_test.go.

## What the check of the later fixes found

**A master that keeps its connection was still shown the old `no`,** if the pause began within 250 ms after a read. Those 250 ms were on the clock that stood still, so its next scan passed for the rest of the last. A read now shares no poll if the connection has made it since that poll, or last made it after a rest. Sharing only while addresses rise was simpler, but would slow a master that scans in another order.

**With most servers lost, a read hung for 5 s,** past the 2 s that masters are told to allow. It waited out the lease. It now waits 1.6 s, and then gives `no_server` for the questions that were not heard of. That is the short wait which was turned down above: a link on which a poll takes so long now gives unknown points, but the manual's master would time out there anyway. A new MQTT session still waits out the lease.

**A master with a connection for each read scanned slowly,** since each waited 100 ms. A wanted poll now follows a rest as long as the last poll took, up to 50 ms. So a master that never rests can keep one request at the servers for much of the time. Sharing polls among a host's connections would be quicker, but would show old replies to one that reconnects after a pause.

| seconds for a scan, on a busy machine | with no wait, as released | with the first fix | now |
| --- | --- | --- | --- |
| 50 points in 50 reads, one connection | 0.00 | 0.11 | 0.01 |
| the same, a connection for each | 0.01 | 5.0 | 0.5 |
| 1,000 points in 67 reads, one connection | 0.01 | 0.11 | 0.04 |
| the same, a connection for each | 0.01 | 6.8 | 1.9 |
| 8,000 points in 534 reads, one connection | 0.05 | 0.54 | 0.58 |
| the same, a connection for each | 0.11 | about 210, from 20 reads | the same |

**Left.** If a pause falls within a scan, its remaining reads can be shown old replies for 250 ms. So can a read that the connection has never made before. A cheap request for a server's clock with each read might close that, and was not tried. A pause can also still fall between a poll and its MQTT messages.

**Tests.** `TestAMasterThatKeepsItsConnectionIsShownNothingFromBeforeAPause`, `TestAReadWithNoServerSoonSaysSo` and `TestKnownBugRestOfAScanIsShownRepliesFromBeforeAPause`. `TestAScanInAnyOrderSharesItsPollsButNotWithTheNext` replaces a test that set the old fields by hand. The pace of polls has no test.

## Asking the servers' clocks instead

Both of those were left by one choice: a poll was the only proof that the clock had run, and a poll is dear. So reads had to share polls, and each rule for sharing either showed old replies or slowed some master.

**Fix.** Before each Modbus read and each batch of MQTT messages, witness.go asks the servers for their clocks, which `/healthz` now gives in a header. If a server's clock is further ahead than it can ever have been, the clock here has stood still, and the board must be polled anew. Otherwise the ages on the board are true.
A poll that was sent after the read still does as well, so a site whose clocks cannot be had is slower and not blind. scan.go, the state of each connection, and the rule for repeating MQTT messages are gone.

**Wrong guess.** One server's clock seemed enough. But the publisher often shares a machine with a server, and then both stand still. It therefore waits for two, if it has two.

**Tried.** The header `Date` needs no change of the servers, but hides stops of up to a second. It stays as the fallback for a server of an earlier release, and for a proxy.

**Floor.** Any read may be the first after a pause, so each needs one round trip.

| seconds for a scan, three runs each, in turn, on a busy machine | as released | with a poll for each scan | now |
| --- | --- | --- | --- |
| 50 points in 50 reads, one connection | 0.01 | 0.02 to 0.05 | 0.02 to 0.03 |
| the same, a connection for each | 0.01 to 0.03 | 1.3 to 1.5 | 0.03 to 0.05 |
| 1,000 points in 67 reads, one connection | 0.01 to 0.02 | 0.04 to 0.06 | 0.04 to 0.05 |
| the same, a connection for each | 0.02 | 1.6 to 2.2 | 0.04 to 0.07 |
| 8,000 points in 534 reads, one connection | 0.06 to 0.08 | 0.23 to 0.40 | 0.30 to 0.45 |
| the same, a connection for each | 0.22 to 0.25 | 98 to 120, from the first 6 s | 0.40 to 0.73 |

The site had three servers on the same machine, and eight questions of 1,000 groups. With servers of the release before, the largest scans took 0.25 to 0.30 s and 0.42 to 0.46 s.

**Cost.** A distant publisher pays its round trip at every read, so at 20 ms a scan of 8,000 points would take 11 s. One that lists two servers, of which one is down, waits for a poll at every read. One that lists only the server beside it sees no pause until its next poll.

**Left.** A pause can fall between the last check and the write to the socket. That is the same as a message that is held up on its way, and `expires_ms` and the master's timeout cover it.

**Tests.** `TestNothingLeavesFromBeforeAPause` tries Modbus and MQTT with seven mixes of servers, `TestReadNeedsNoPollWhileTheClockRuns` shows the cure of the slow scans, and `TestWitnessShowsEachStopThatOutlastsItsRoundTripsAndNoOther` is a seeded search. They replace the tests of scans above. On real processes, known/mended/woken-publisher-in-the-middle-of-a-scan.case showed an old no in both its forms, and now holds.

## With only the server beside it

Those clocks made the default `--server` worse. [The next entry](the-server-beside-the-publisher-hid-a-pause.md) replaces the header, `Date` and the count of two listed servers.
