# Bug 34: an idle station kept the stop of its clock to itself

**Found by** the search over the sensor link, with seed 8810012.

**How it showed.** Eleven seconds after the last fault, a linked sensor answered its probe and still stood at its limits, until its next sample.

**Cause.** Its station's clock had stood still for 0.7 s. The servers see a stop in the station's next frame, and void every linked sample that began before that frame.
Nobody asked about this station, so its next frame was the reply to the first question. That voided the very sample that was asked for.

**Fix.** Each station with linked or fed sensors sends a frame as soon as `compareClocks` proves a stop. A stop that no server's message proves is still shown only by the next frame.

**Tests.** `TestIdleStationShowsAStopThatCanVoidItsSamples`, and that seed in `TestHealedLinkedSiteIsAnswered`. Two scenes of one idle station did not show the bug. Seed 8830066 had already stopped failing, so it was not traced.

With the fix, no seed caught the planted bug about a clock that stands at a sample's very start. `TestStopAtTheVeryStartOfALinkedSampleVoidsIt` now does, whatever the timing.
