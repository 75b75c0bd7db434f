# A slow meter was refused although its station held the sample

**Found by** a check on real processes that had held, and then failed. A Modbus meter takes 0.4 s to reply, and is read every 10 s.
The check asks about it 18 times with a deadline of 500 ms, in what it takes for the middle of each period. Once, a patient query took 0.49 s, as if the meter had been read again for it.

**The wrong guess** was a recent regression. No query causes a read of a periodic device. The check assumed that periods count from the machine's boot,
but they count from the station's start. So it sometimes asked while a read was under way. Starting the station at chosen times showed that in every build:

| seconds into the check's period | the release | before partitions | with partitions |
| --- | --- | --- | --- |
| 0, 2, 3.5 and 8 | held | held | held |
| 4.3 | held | waited 0.49 s | waited 0.43 s |
| 4.9 | waited 0.45 s | 6 of 18 | waited 1.56 s |
| 5.3 | 12 of 18 | 11 of 18 | 11 of 18 |

The unlucky stretch is longer than in the release, because a changed value is now [read twice](../field/one-ledger-of-owed-replies.md), and a slow reply can need a marker.
Nine periods took 19 to 27 requests instead of 9. A check that finds the period from the meter's requests held three times in three on all three builds.

**The real bug.** That check held only by accident. Servers took the time of a read for a one-way delay, and so allowed twice that for a probe or a vouch,
although the station answers both itself once it has the sample. The check left `latency_ms` at its default, so the meter looked like one that had slowed and might have recovered, and was probed for that reason.
With an honest `latency_ms`, or a period of 2 s or less, it was refused as `too_slow` until the question had recurred often enough.

**Fix.** Once a station should have read all the devices of one period, their delay no longer counts against a probe or a vouch. Devices on the sensor link keep theirs, since they answer probes themselves.
Only a guess changes, and no evidence. With `latency_ms` at 800, three runs of each build gave:

| build | answers of 18 |
| --- | --- |
| the release | 0, 0 and 0 |
| before the fix | 15, 15 and 15 |
| after it | 18, 18 and 18 |

I did not have stations tell a lag of zero instead, because servers need the read's time while a read is under way.

**Cost.** Such a query now pays for its probe. The meter gets no more requests.

**Left.** Until the last device of that period has been read, the station's other devices still count as slow. Judging each by itself needs the chooser to work from each sensor's own view.

**Test.** `TestSlowMetersSampleInHandIsAnsweredWithinAShortDeadline`. Nine of its twelve scenes failed before the fix.
