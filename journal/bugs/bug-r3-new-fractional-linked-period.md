# A linked sensor with a fractional period passed an old sample as new

The check of the core found it. A device had a `period_ms` of 166.667. Replies with `sampled_after` gave the load from before a switch.

## Cause

A setup gives whole milliseconds, so the device counted periods of 166 ms. Its station numbered the same samples in periods of 166.667 ms, and dated each by the wrong start.

## Fix

A file or a patch rounds a linked sensor's period to the nearest millisecond. A stored inventory is not changed, since servers of two releases must agree on it.
For such a row the station shows no value inside the limits, and its log says what to set.

## Tests

`TestPeriodThatASetupCannotGiveShowsOnlyExcursions` and `TestOnlyALinkedSensorsPeriodIsRounded`.

## Cost, and what we did not do

A stored row with a fraction is unknown until it is edited.

We thought of translating the device's sample numbers at the station. Each sample would then be up to a whole period late, and a sloping band would mean different things at the two ends.
