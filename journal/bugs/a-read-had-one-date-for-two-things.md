# A read had one date for two things

**Found by** the checks of the core's record, of the connectors and of healing, and by the review of the design. They were eight finds.

| what showed | why |
| --- | --- |
| After its station restarted, a when-asked meter at 700 stayed "not over 600" for as long as the old process had run. | The last check was dated on the station's clock, which starts from zero. |
| With a period of 50 s, a limit was checked after 110 s, and not 60. | One caller took the function that adds a period back. |
| After such a restart, a silent on-demand meter opened every sum to 3.4e38. | Its last check was known only through the evidence, which the restart drops. |
| A meter that had read 1,200 against a limit of 1,000 was "not over 1,500" for a minute, unread. | A reading that had lapsed served as a limit, and as a check of it. |
| After a partition moved, its when-asked meters were refused for up to a period. | A copy left out the dates of the standing read. |
| A when-asked meter with a `poll_ms` of over three periods was never answered. | Freshness was judged by when the value was measured. |
| An on-demand meter was refused for `poll_ms` after a restart. | Stops of the clock were sought from that time too, which was before the station began. |
| A polled value that was 8 s old had a `sample_age_ms` under 1,000. | Only `sampled_after` allowed for a cache. |

**Cause.** A value has two times: when its device was asked, and when it may have been measured. A report folds them into one, and five functions each unfolded that in their own way.

**Fix.** There are now two.

- `Store.askedAt` gives the request. Stops of a clock, the end of a when-asked read, and the check of limits go by it. The check is kept on the server's own clock, and outlives restarts, edits, generations and copies.
- `View.Measured` gives the measurement, for `sample_age_ms` and `sampled_after`.

A when-asked sensor that has broken a limit has none on that side, unless a read stands or it cannot be read. The ordinary plan then reads it. A copy of a station carries each sensor's latest read, and a read that is told twice keeps the stops that it had been through.

**Deleted:** `View.ReadAt`, `Setting.ageCountsFrom`, the period in `TakenAt`, the parse in `isFresh`, and the second way of dating a check.

**Wrong guesses.**

- We first had the survey of limits read such an overloaded sensor. That left the wrong no for a query that had no time or budget for the read. Opening the limit made that rule needless.
- The open limit then refused every query, although the read had come. A reading outside the limits counted as hopeless, so its round never moved to where it stood.
- A check that outlived an edit kept a when-asked sensor from being read, while verdicts waited for it to be heard anew. One of 1,800 new seeds showed that, and is now in `TestWhenAskedTrialsThatOnceRefusedAreAnswered`.

**Cost.** An on-demand value's `sample_age_ms` is a period greater, since its device may lag by that. A when-asked meter that is outside its limits is read once a period while it is asked about. Each sensor takes 8 bytes more.

**Left.** An on-demand Modbus source that has both a heartbeat and `poll_ms` still waits for that long after a restart, since its report does not say which of them dated it.

**Tests.** `TestReadCountsAndGivesItsAgeWhateverItsLag` and `TestLimitsAreCheckedFromTheRequestWhateverFollows` walk the ways of reading, periods, caches and events. The scenes are `TestWhenAskedLimitIsCheckedEachMinuteWhateverItsPeriod`, `TestLapsedReadingOutsideTheLimitsIsNoLimit`, `TestServerThatReturnsAnswersFromAStandingRead` and `TestSampleAgeCountsTheTimeInACache`.
