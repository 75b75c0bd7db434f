# An IEC 104 reply from before an outage was taken as fresh

**Found by** the check of the connectors.

**How it showed.** 14 s after a load fell to 100 it was answered as [900, 900], from frames that the RTU repeated on its next connection.
A gateway that passed a late reply to the next connection did the same to an on-demand sensor.

**Cause.** The station assumed that closing a connection loses its replies, and took the first reply that fitted.

**Fix.** Every new connection, every request that got no reply and every frame that nobody asked for now raises a doubt (`iec104request.go`).
A request in doubt carries a number as its originator address, and a reply that bears it in every frame is its own. Otherwise the station waits until
the RTU has been silent, for a second or after a failure for `--wait`, discards all, and asks again. Data before a confirmation is dropped.

The number alone is not enough. lib60870 and c104 mirror it only in confirmations (iec104-python issue 74), and give data 0 or an address of their own.
Requests that are in no doubt still carry 0, and so does the one after a numbered request that failed, in case the RTU takes no other.

**Tests.** `iec104habits_test.go`, for reads and interrogations and for each habit with the originator address.
`TestRTUExchangeByteForByte` now has the number in its bytes.

**Cost.** An RTU that does not give the number back is asked twice on each new connection, and its first value comes a second later.

## An RTU that shares its interrogations

**Found by** the check of the fixes. An RTU that passes on its SCADA's interrogation, and mirrors the number only in confirmations, was refused for part of the time.

**Cause.** A frame that nobody asked for raised the same doubt as a missing reply, which cost a second of silence and a second request.

**Fix.** If that is the only doubt, the station is owed nothing, and a confirmation and a termination that bear its number suffice.
`TestRTUThatSharesItsInterrogationsIsReadAtOnce` shows it, and `TestOldDataThatAConfirmationOvertakesIsNotTaken` that a new connection is as strict as before.

**Cyclic data.** Such an RTU that sent data with the cause "interrogated" less than a second apart was never silent, and so never read. A termination
follows its own data, so once a reply with data has ended under the station's number, all that was owed has come. Frames after that no longer restart the wait.
That reply is still discarded, since old data may lie inside it. `TestRTUWithCyclicInterrogationDataIsRead` shows it.
An RTU that gives the number back nowhere must still fall silent: its cyclic frames are byte for byte the slow rest of an old reply.

## A late reply with no number cannot be told

The station asks at 0, 6 and 12 s, and replies with originator 0 come at 7 and 13 s. In one history the first request was lost, and the RTU takes a second.
In the other it takes 7 s, and the reply at 13 s holds the value of 6 s. The bytes and their times are the same until 19 s, and a longer silence only moves
the pair to a longer delay. Time tags do not help, since interrogated values have none and an RTU's clock is often unset. So some bound on delay must be trusted, and `--wait` is that bound.
`known/rtu-numbers-no-reply.case` shows it.

## An RTU that numbers its replies was one behind

**Found by** the control of the case above. With every reply 7 s late, a value of 8 s was given at 15 s as one second old, although the RTU gave the numbers back.

**Cause.** After a numbered request fails, the next has no number, in case that was the trouble. Silence then ended the doubt, and that request's late reply passed for the next one's.

**Fix.** Once a number has come back in data, however late, each request in doubt has one, and silence ends no doubt. That lasts for three replies without
a number, so an RTU that is replaced by another kind is read again. `TestRTUThatNumbersItsRepliesIsNeverOneBehind` and `TestRTUThatStopsNumberingItsRepliesIsReadAgain` show it.

**Cost.** Such a replacement loses up to two samples.

## Another master's older data

**Found by** the check of these fixes. A gateway confirms at once, delivers 1.5 s later, and passes its SCADA's interrogation to every connection. [248.3, 254.2] was answered for 262.

**Cause.** Only unasked data raised a doubt, and not an unasked confirmation. The SCADA's data and termination then followed the station's confirmation, and passed for its reply.

**Fix.** An unasked confirmation raises the doubt, and interrogations that are open are counted. A termination that may be another's discards the data so far, and the station waits
up to `--wait` for its own. With no number to go by, it then asks again. `TestDataOfAnotherMastersEarlierInterrogationIsNotTaken` shows it for each habit with the number.

**Cost.** An RTU that numbers nothing is asked twice when interrogations overlap. One that numbers its confirmation but not its termination waits `--wait`, and not a second, when in doubt.
