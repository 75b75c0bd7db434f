# An MQTT message with no value left the last one standing

**Found by** the check of the connectors, and by the check of the later fixes.

**How it showed.** A meter that leaves out zeros, as Go's `omitempty` does, went from 412 to 0 and was answered as exactly 412 until its heartbeat ended. So was one that reported a fault as `{"temp":null,"quality":"bad"}`.

**Cause.** A message that lacked the value was taken to be about another field unless it showed otherwise. But a battery's `{"in":5}` and then `{"out":3}` have the same bytes as a device that sends each field apart.

**Options.**

| option | why not |
| --- | --- |
| Take the missing value for 0 | It is wrong for every device that sends its fields apart. |
| End the value only if the message has no new member | The battery is still wrong. |
| Learn that another message comes between values | A load that cycles teaches the same lesson. |
| Learn that values keep their rhythm | A publisher that also reports each change at once breaks it before anything is overdue. |

**Fix.** The doubt now falls the other way, in omission.go. A message with the object that should hold the value is the sensor's own, so it ends the value, and every mark in it counts. There are three exceptions:

- It names another tag.
- The source states the new fact `partial_messages`. The old guesses of subject.go now apply only under these exceptions. The fact counts at level 1 too, since it is the only cure.
- It is the rest of a burst: it has another field, comes within 250 ms and a tenth of the time between values, and a message with the same names followed the value before in the same way. To be a zero, the value would have to last only for that moment, each time.

**Cost.** A sound device that sends its fields apart at other times is unknown from each such message until its next value, until the fact is stated. The station's log and `bracket check` name the fact, but `bracket level` cannot list those sources. Here the true answer and the sound site conflict, and the true answer wins.

**Wrong guess.** We thought that a burst would be learnt from the values alone. A slow topic's first values wait to be told from retained ones, so the burst now begins when one arrives.

**Tests.** omission_test.go has the shapes, a seeded battery, and the bursts. `TestLastWillsAndBareMarksEndValues` now also sends these messages. On real processes, known/mended/zero-that-is-left-out.case showed all three old values before the fix, and now holds with its two sound meters answered.

## Two smaller forms

Both were leads from reading the code, and both gave a value that its device had disowned.

- **`"quality": null` passed for good,** even where the source named that field. A null or empty quality, validity or sign of life is now bad. `q` and `status` are left alone, since they may be reactive power, or OPC UA's way to write a good status. A publisher that always writes a null quality needs `quality=none`. `TestFieldGivesOnlyItsOwnGoodValue` has the rows.
- **A Modbus `nodata=-999` replaced the usual patterns,** so 0x8000 counted as -32768. The type's extremes now count beside it. All ones does not where it is -1 or a set of flags, since the manual gives `nodata` as the way to read those. The table in source_test.go has the rows.
