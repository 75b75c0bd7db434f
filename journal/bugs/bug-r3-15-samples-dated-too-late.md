# Samples were dated too late

**Found by** the check of what this journal admits, and the record of the core. `sampled_after=now` was answered from a sample that was 19 s old, after two pauses of its station's machine.
A pause of 90 ms made a fed value seem newer than a reply that came after it. `sample_age_ms` left out pauses, and half of any unusual delay of a read.

**Cause.** There were two records of a station's stops, and each lost some. One was exact and forgot after 10 s. The other lasted, but ignored any fall of up to 100 ms, and served only fed sensors. Ages of polled samples used neither.
A read on demand was dated from the middle of its span, less the usual lag.

**Fix.** The lasting record now keeps every change of over 1 ms. When it is full it joins the two neighbours that differ least for their age, and keeps the higher lead, so it errs only towards older samples.
One function dates both ages and measurements from it. That is what [the earlier attempt](bug-ages-and-a-stretched-heartbeat.md) lacked. A read's age counts from when it was asked for, less the age of its value.

The tried fix gave every sample from before the last stop no date at all. That would have made a query wait a whole period after each slow frame.
The 100 ms remains only where a stop voids a fed sample: most have no date of their own, and stand exactly at the end of their heartbeat, so any noise would void them.

**A needless refusal had the same cause.** When a slow link recovered, a lone server's doubt about its own clock ended. That fall was taken for a stop, and voided linked samples for up to a period.
Stops are now measured from a level that follows drift and proven rises, but not doubts. Short stops also add up now.

Seed 900302 of the feeding search showed one more form. Samples that were kept through an edit were checked against a new stop before the snapshot had dated them. They are now checked after it too.

**Tests.** `TestNoStopIsTooShortOrTooOldToDateASample`, `TestShortStopsAddUpButADoubtThatEndsIsNoStop` and `TestAgeOfAReadCountsFromWhenItWasAskedFor`.

**Cost.** `sample_age_ms` can be too high by a stop that came just before the sample, and now includes the time by which a heartbeat dates a read back. A copy has up to 600 bytes more for each station.
