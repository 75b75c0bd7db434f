# The end of an old excursion dropped a reading that an edit had left out

**Found by** seed 5101007 of the [search of false limits](searching-false-limits.md). A meter that read 70 was moved back to an earlier station, with a max of 60. Replies denied the 70 until it was heard there.

**Cause.** The edit's breach was found, and dropped at once. A server takes an unlogged stretch to be over when one that outlasts it leaves the ledger. That test compared only frames, and a stretch from a move comes before every frame of its station. So an excursion there that had ended seconds before seemed to outlast it.

**Fix.** The stretch that has left must also be of the same inventory, or a later one.

**Test.** `TestEndOfAnOldExcursionDoesNotEndWhatALaterEditLeftOut`. Other changes have shifted the seed, which no longer shows it.

**Seed 5100398 was the judge's mistake.** It took an open bound to show the sensor's present value. But that value had been read only while its station was cut off, and the bound was open for the one before. The judge now counts that only for a value that some station has sent.
The first guess, a fallback that was kept across a split, was wrong.

A second reader agreed that no server can show a value that no station has sent. The excuse was wider than that reason, so it now also needs an earlier value that was sent, and that may be outside the limits.

The source that was added to the fixture of `TestReadsThatAreHeldUpStaySilentWhenTheServersHaveForgottenAll` was accepted too. Every sensor behind a gateway has one, and the assertion is the same.
