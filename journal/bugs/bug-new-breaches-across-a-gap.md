# Breaches across a gap in the sensor link

Tests on real processes showed two wrong answers. A jump past `max_rate` was missed if a bad reading, a pause or a restart lay inside it.
A reading of 150, with limits of 0 to 100, was lost if the device went bad and could not report for 64 samples.

Both had one cause. The device found breaches in its buffer of unbroken samples, which exists to answer probes, and which every gap empties.
The link's simulation missed them because its values never broke their rates, and its cuts were shorter than the buffer.

## Readings outside the limits

| option | outcome |
| --- | --- |
| A longer buffer | Any length can be outlasted, so it was not built. |
| A field in the report for the owed reading | The servers take values only from numbered samples, so the station would need a second path, and an acknowledgement to end it. Not built. |
| The reading stands in for each bad sample after it | Built. The servers already give such a sample the same interval, so no message changed. A station that has lost its disk is told again too. |

One looseness remains. If a value in range ends an excursion during a cut, and 64 bad samples follow, the servers keep the stretched limits until the next value. That is wider than it need be, and true.

## Jumps

We first meant to move the whole check to the station. That fails for an idle device, whose samples the station never sees. The device alone fails at its own restart.
So both ends keep a reach, which is the interval that all earlier good samples allow. That compares every pair in constant space.

A jump that the station finds goes through the same doubt as a fed sensor's, since a stop of its own clock may explain it. A jump that the device finds has been timed by the device's clock, and breaks the rate at once.
If that clock stands still across a change of session, nothing can prove it, and a sound rate can be marked as broken. That only widens replies.

It costs four bytes for each point in a setup, and one probe at each new session of a point that has a rate and has been heard before.

## Four more of the same kind

- A new session dropped what the device owed. So did a station's restart just after it had acknowledged a jump. The device's memory now outlasts sessions, and the station writes the jump to its disk.
- Each step allowed two deadbands, which hid a steady climb.
- After 150 and then a probed 120, the servers stood at 120. The device still took 140 for old news.
- The Go device took no samples while it was connecting again, which is most of a long cut.

## What the search finds

`go test ./internal/lab/sim/chaos -run AcrossAnyGap -seeds 1000` runs 100 seeds of each trial. A gap lasts 2, 8 or 80 samples, and mixes bad readings, cuts, loss, pauses and restarts of either end.

| trial | seeds that failed on the old rule | on the new |
| --- | --- | --- |
| a jump is found | 60 | 0 |
| a climb within the deadband is found | 100 | 0 |
| an excursion is kept | 51 | 0 |
| a sound rate stays trusted | 0 | 0 |

The last trial at first failed one seed on the new rule, and the trial was wrong. A simulated device reads the value of the period that it believes it is in.
One that was paused before its setup read second 14's value at 17.14 s, and second 17's only 39 ms later, which really is a jump. That trial no longer pauses a device that restarts.

## The first two seconds of `bracket sensor`

It kept its values if its first session began within 2 s by its own clock. That clock may have stood still, and a line may have waited in a pipe for any time, so an old value could be answered as new.
Every session now drops the values. The first sample then waits up to 3 s for new ones. Without that wait it was a bad reading, which stood for a whole period.
We did not let one point wait for longer by itself, because the station would take its unanswered probes for the silence of the whole device.

## An orderly stop

The DTLS library's `Close` ends a `Read` before it sends its alert, and a second `Close` returns at once. So the process could exit with devices untold.
Waiting for the first `Close` told them all, and the trial of 60 quick restarts still failed, at the ninth. Each short connection had doubled the device's wait, up to 16 s.
That rule stops two devices with one name from spending their data plans on handshakes, so we kept it. A station that stops now says so in a last datagram, which resets the wait.
