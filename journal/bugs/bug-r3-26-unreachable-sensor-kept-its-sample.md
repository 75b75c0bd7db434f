# An unreachable sensor was still answered exactly

**Found by** the check of the sensor link. Over 20 s after a device's key was revoked, its point with a period of 15 minutes gave an exact answer, in a reply that counted it as unreachable.

**Cause.** Only on-demand sensors lost their evidence on becoming unreachable. A periodic sensor's ended with its period, which is usually sooner.

**Fix.** Every sensor that has been silent for 5 s loses its evidence, and no vouch brings it back until the silence ends. The test is `TestUnreachableSensorLosesEvenASampleThatIsStillItsLatest`.

The first try ignored every vouch for such a sensor. But a returning sensor's vouch can come before the news that its silence has ended, so two scenarios of recovery failed. Now only a sample that is itself 5 s old lapses.

**Cost.** A sensor with a long period may need a probe when its device returns.
