# A doubt between fed values hid one that was outside the limits

**Found by** the tester of the fixes to the feed. The first two cases came with the new rule for ordering fed values.

**`late-line-hides-a-linked-excursion` is fixed.** A program wrote 150, where the limit is 100, and then a value from its backlog. `bracket sensor` turned that doubt into a bad reading, so "over 120" was answered no.
In a doubt, the device now samples the value that is furthest outside the limits. `TestDoubtHidesNoValueOutsideTheLimits` fails without that.

**`doubt-tells-only-the-higher-excursion` is fixed.** With values on both sides of the limits, the station's second call of `Outside` overwrote the first before a frame left.
We tried holding the second side for the next frame. The case then held, but a test of the station saw only the first side, perhaps because it never advanced its clock. That change was dropped.
The station now keeps the furthest value on each side, in `station/unsampled.go`. Each is owed until a frame has told it, and again after a snapshot. That costs one or two more frames for each such doubt.
`TestValuesOnBothSidesOfTheLimitsAreEachToldOnce` was seen to fail first. It also showed that the old code sent a frame at every turn of such a doubt.
The station's file has an entry for each side, of which the last release reads the higher. `TestValuesOnBothSidesOfTheLimitsOutlastARestart` failed before that.

**`aged-excursion-is-ignored-by-a-device` is fixed.** A device could send only samples, and an older 150 could narrow a newer 200 from before its restart. So the link needed a way to say that a value only widens.
Released stations reject any new item or flag, but cap a report's earliness at the heartbeat. An earliness beyond that is now the mark. The hub gives such values to `Host.Outside`, and an older station takes them as samples.
Both libraries use it for any value outside the limits that is older than its heartbeat, and tell the two sides in turn. `bracket sensor` gives that age to all that it cannot sample.

Reading the code found three more of the kind, which are fixed too. A device told only one side of a doubt. It dropped a value that was written between two sessions.
And at a station too, a value that was dropped for its date was not looked at again when a stop of the clock put that date in doubt.
`TestOldValuesOutsideTheLimitsOnlyWidenThemUntilASample` and `TestInputGivesEachValueOutsideThatMayBeTheNewest` were seen to fail first.
Seed 21 of the first failed because the test gave a value before the device had a session. A wrong guess at that cause turned out to be another bug. A report that repeated an earlier sample inside the limits ended the excursion. The station now withholds such samples: `TestOnlyALaterSampleEndsAnExcursionThatIsNoSample`.
The cost is that the sensor's samples may be dated a heartbeat early for up to 20 s after such a report.

**`second-program-blinds-a-fed-sensor` is open.** Dropping the late line is unsafe if its age was padded. The manual now says that programs which share a key need `margin_ms`.
