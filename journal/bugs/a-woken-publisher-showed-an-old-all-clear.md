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
