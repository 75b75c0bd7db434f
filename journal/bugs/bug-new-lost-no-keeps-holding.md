# A standing decision held although a reply had just said no

**Found by** the check of the core.

**How it showed.** The asking server showed `no`, and was paused within 0.1 s. The next asker showed `holds` 2 s later, with a `for_ms` of 4,000, in 4 of 7 trials.

**Cause.** Results were posted to the other servers only every 100 ms. The next asker counted on from the last yes that it had heard of.

**Fix.** A result that ends a run of yes is posted at once. The same script then held in 12 of 12 trials.

**Test.** `TestNoEndsARunAlthoughItsServerIsLostBeforeItsNextRegularPost`.

**Left.** A post is not acknowledged. So a server that is lost or cut off between such a reply and the arrival of its post still takes the `no` with it.
Starting `for_ms` again at each change of asker would close that, but would drop alarms that hold, which the manual rules out.

A [later entry](bug-no-shown-and-forgotten.md) closes this.
