# An estimate trusted a rate that its own export broke

**Found by** the check of the operator's tools (`estimate-hides-a-false-rate`). A `max_rate` that was a thousand times too low gave 6.7% of streaming, and the true one 88.7%.

**Cause.** Nothing compared the readings with the rates. A sensor that is read on demand is hardly read under such a rate, so the replay did not notice either.

**Fix.** A sensor whose readings break its rate is replayed as periodic, with no rate. The output counts them, and names one.

**Test.** `TestRateThatTheExportBreaksSavesNothing`.

**Cost.** The figure may be higher than a corrected rate would give.
