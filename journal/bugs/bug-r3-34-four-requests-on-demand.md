# A first Modbus read on demand took four requests

**Found by** a tester, as `first-read-on-demand-is-too-slow`.

**How it showed.** Over a link with a round trip of 0.9 s, the first question about a slowly moving value was refused after 3 s.

**Cause.** One request ended the debt with which a unit begins. The next two differed, since the value had moved, so a third had to choose between them.

**Fix.** Two replies are enough if the sensor's rate explains their difference. The second is dated back until its widening covers the first (`timesBetween`), so the interval is true even if either was a stray.
The reply that ends the first debt counts as one of the two, as it does when they are equal. Leaving it out took three requests, and the case was still refused after 2.65 s.

**Test.** `TestMovingValueOnDemandIsReadTwiceAndBothAreBounded`.

**Cost.** Such a value no longer counts as restless, so its later reads take two requests where most took one. That single read could believe a stray within the noise. The interval is wider by the difference, on each side.

## Noise was then refused

The tester of that fix found that noise on a quick line widened each read, so that only 57 to 66% of tight queries were answered.

Two replies are now bounded only if the round trip is at least 0.5 s. A quicker line makes the third read, as it used to, and a stray within the noise is again believed there.
The period's own width cannot stand in for the margin, since the device may lag by all of it.

`TestNoiseOnAQuickLineDoesNotWidenAReadOnDemand` shows it. The earlier test's round trip went from 0.1 s to the 0.9 s of its bug, because at 0.1 s it required this very widening.
