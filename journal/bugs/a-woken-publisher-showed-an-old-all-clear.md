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
