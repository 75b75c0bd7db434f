# Another master's reply was held up, and passed for ours

**Found by** the check of the polled connectors.

**How it showed.** The link to an RTU stalled, or the station was paused, while the SCADA interrogated. The SCADA's reply then arrived just after the station's request, and a load from seconds before was answered as new.

**Cause.** The model had no link: a frame was heard when it was sent. So any confirmation after our request could stand for ours.

**Fix.** Each frame says how many of our frames the RTU had received. One that does not count our request is another master's (`iec104/crossing.go`). That costs nothing, and needs no group.
It is used once the RTU's replies have been seen to acknowledge their requests.
Frames that wait inside the RTU, or behind a converter, get that count too late. So an RTU that serves group 16 and numbers nothing also gets a marker before each interrogation, if its line has the time.

**Tests.** The model now has a link that stalls, and the old account fails for 54 kinds of RTU. `TestAnotherMastersReplyThatTheLinkHeldUpIsNotTaken` has real frames.

**Cost.** Twice the requests for such an RTU.

| what failed | why |
| --- | --- |
| Only the marker | It does nothing for RTUs that ignore groups. One that takes 500 ms over each request fell to 45% of its samples. |
| A test frame before each request (argued) | It costs a round trip, and shows no more than the count. |
| Compare with the latest request only | The search found confirmations that cross two requests, and a marker that is left from the last reading. |

**The full line.** The second reader rejected leaving out a line that is over half full. Markers now go by their own time, which is short for an empty group. `TestAnotherMastersReplyThatWaitsInsideABusyRTUIsNotTaken` shows it, and failed before.
Sending them always, once another master has been seen, failed: a sound RTU that takes 500 ms over each request gave 45% of its samples. Sending the marker and the request together is left to try.

**An RTU that serves no group** (`scadas-reply-waits-inside-the-rtu`). The second reader proposed asking twice, which passes over one waiting reply.
A refused marker does better, and is cheaper. The RTU confirmed the SCADA's interrogations before it refused ours, so once the refusal has come, the ledger lists all of them. Only an RTU that gives no refusal is asked twice.
The model now has frames that wait inside the RTU, and `TestRepliesThatWaitInsideAnRTUWithNoGroupsAreNotTaken` has real ones. Both fail on the old account.

The search found a bug in the first try. With `overlap=restart`, a confirmation that came during the marker counted for the request after it, so the SCADA's data was kept. A confirmation now lapses when nothing is owed.
The room for a check was judged by a round that included the last check, so a line near the limit was checked every other time. That time is now left out.

With two faults, the search then gave an old value for three kinds of RTU that do give numbers back. A waiting confirmation of the SCADA's stood in for ours, or made the station give up numbers in a reading that had no check.
So a reading is also checked after a miss of our number, and while anything is owed beside another master. Those kinds now get two faults in every run.

It costs a refused request in each period, or a second interrogation, for an RTU with no group and no originator address.

**Left.** Two replies that wait inside an RTU which ignores groups: asking n+1 times passes over n, and nothing bounds n. A refusal that a converter makes while the RTU behind it holds the confirmation. A line with no room for the check.

`TestKnownBugRTUWithNoGroupsPassesOffAWaitingReply` shows the first and the last of these.

## A read that brings out waiting replies

Two cures were left to try, and both were built.

**A read as the marker works** (`iec104/flush.go`). The RTU refuses a read of object address 0 only after it has sent the confirmations that were waiting, so the ledger then lists them all. A refusal is short, so it also fits a line that has no room for a second interrogation.
No source can have that address, so a late refusal passes for nothing. No reply is trusted because of it, and the second interrogation stays.

`TestRefusedReadBringsOutTheRepliesThatWaitInsideAnRTU` has 1 to 12 waiting replies. Ten of its twelve RTUs gave 27 to 141 old values before, and none gives any now.

It costs one refused read in each period, once another master has been seen. The first is a trial that nothing waits for, so an RTU that ignores it loses no sample (`TestFlushesCostASoundRTUFewSamples`).
An RTU with no other master is sent none. That is a choice of caution: such RTUs are the oldest, and none was at hand to try the read on.

**Listening after the reply failed.** The prototype listened for one and a half times the reply's own time, and read again if anything came.
Sound RTUs that take 300, 400 or 700 ms then gave 150 samples of 300. An RTU that paused for 100 ms between two replies still gave 30 old values in 30 tries.

**Left.** `TestKnownBugRepliesPassIfNoFlushBringsThemOut` has an RTU that ignores reads too, a line with no room even for a read, and a master whose very first interrogations are held up. An RTU that needs a pause between requests gets no such read either.
`TestKnownBugRTUWithNoGroupsPassesOffAWaitingReply` also stays. Its RTU keeps our own reply back until the next request, so it sends [the same bytes](bug-r3-21-polled-values-with-no-sign-of-age.md) as a sound one whose load changes later.

`TestKnownBugRTUThatRepliesOutOfOrderGivesAnOldValue` shows an RTU that ends an interrogation after a later marker. Up to the end of that old reply, it sends the same bytes as a sound RTU that lost one request and has a steady load.
Never trusting a marker would cure it, but every loss would then add a request to each later reading, until the RTU was unknown for good.

## The read blinded RTUs that it upset

A tester of that fix found two kinds. One drops requests for 20 ms after refusing a read, and the other refuses it and then closes the connection. Each had none of its queries answered in a minute.
The cause was that a refusal of the trial counted as proof that the read did no harm.

An interrogation now waits for 50 ms after the read. A connection or interrogation that is lost in the first 10 s also ends the reads for good. `TestRTUThatARefusedReadUpsetsIsStillRead` failed before.
An RTU that is deaf for 500 ms is still unknown once, for 36 s. An unrelated fault in those 10 s leaves an RTU with no such reads until the station restarts.
