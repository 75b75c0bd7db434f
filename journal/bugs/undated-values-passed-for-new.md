# Values that nothing dated passed for new ones

**Who found it.** The check of the connectors, and later that of the operator's tools.

**How it showed.** A gateway polled a meter every 870 ms, within its period of 1 s. After a switching, about a third of the replies to `sampled_after=now` gave the load from before it. So did an OPC UA gateway with `stamps=source`, whose controller's clock was 0.8 s ahead.

**The cause.** A reading's age of zero meant both "fresh" and "nobody said". Only reads on demand allowed for a device that shows a value a period late. The IEC 104 and DNP3 drivers never gave an age at all.

**The fix.** `Reading.Lag` is the one rule for polled and when-asked values: one is a period old unless its driver says that it is dated. Modbus says so if the source has `poll_ms`. OPC UA says so if the two timestamps are equal and not ahead of the reply, since only then are they of the server's clock and not just the time of the read. With `stamps=source` it also keeps the bound that the reads give, which it used to drop.

The check of a sample's spacing still goes by what the device said. With the whole lag, every jump would have passed for a gateway catching up, and no rate would ever have been found broken.

**What it costs.** For such values `sampled_after` waits a period longer, and `sample_age_ms` is a period more. `poll_ms=0` undoes that for a Modbus device with no cache. An RTU has no such option, so one with a period of over 30 s may need the id of an earlier reply in place of `now`.

**The tests.** `TestValueThatNothingDatesMayBeAPeriodOld`, `TestValueIsDatedOnlyByTwoStampsThatAgree` and `TestSourceClockThatIsAheadHidesNoCache`. The last showed that equal stamps alone were not enough.

## What the check of the fix found

A divided site then refused a fifth of the queries with `sampled_after` whose deadline was just over two periods. Its first instant was now too early, and a round moved only with an eighth of its deadline left.
A round whose samples are too old now moves while any time is left. `TestRoundWhoseSamplesAreTooOldMovesWhileAnyTimeIsLeft` failed before.
