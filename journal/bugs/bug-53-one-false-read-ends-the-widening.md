# One false read made an on-demand sensor wrong for good

**Found by** the check of the connectors.

**How it showed.** A meter gave a single 0. From then on most replies missed its live value, such as `[487, 487]` at 495.2.

**Cause.** The jump counted as a broken `max_rate`. The sensor was then treated as one with no rate, whose read stands as an exact sample for a period.
So distrust made its interval narrower than trust had.

**Fix.** The declared rate always widens a read. Distrust now only shortens how long the read stands.

The check of the fixes then found that a read which a heartbeat dates back had lapsed on arrival, so such a sensor was refused for good. It now stands as long after its arrival as any other.

**Tests.** `TestOneFalseReadNeverNarrowsLaterAnswers` and `TestReadThatIsDatedBackStandsAlthoughItsRateIsDistrusted`.

**Cost.** None that is new. The rate is not trusted again after a run of good reads, as the report suggested: a sensor that jumps now
and then would give wrong answers after each. So such a sensor is read about once a period while it is asked about.
