# A first Modbus read on demand took four requests

**Found by** a tester, as `first-read-on-demand-is-too-slow`.

**How it showed.** Over a link with a round trip of 0.9 s, the first question about a slowly moving value was refused after 3 s.

**Cause.** One request ended the debt with which a unit begins. The next two differed, since the value had moved, so a third had to choose between them.

**Fix.** Two replies are enough if the sensor's rate explains their difference. The second is dated back until its widening covers the first (`timesBetween`), so the interval is true even if either was a stray.
The reply that ends the first debt counts as one of the two, as it does when they are equal. Leaving it out took three requests, and the case was still refused after 2.65 s.

**Test.** `TestMovingValueOnDemandIsReadTwiceAndBothAreBounded`.

**Cost.** Such a value no longer counts as restless, so its later reads take two requests where most took one. That single read could believe a stray within the noise. The interval is wider by the difference, on each side.
