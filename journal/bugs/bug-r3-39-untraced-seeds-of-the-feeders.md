# Seven seeds of the feeders' simulation had not been traced

**Found by** a deeper run of that search. Its trace now shows the messages that the broker loses, which settled the four wrong answers.

| seed | what happened |
| --- | --- |
| `LateChanges` 2200309, 2201617 | The broker lost another host's request and the birth that answered it, straight after a birth that it had delivered. |
| `LateChanges` 7700068 | It delivered message 1, lost four more, a birth and its message 1, and delivered message 2. |
| `CopiesOfBirths` 2200014 | It delivered message 1, lost a birth and its message 1, and delivered message 2. |

All four are the known loss that leaves no gap, and are named as expected failures. The first three seemed to go back to time 0. In fact the lost birth had other aliases, so a metric got another's value, for which the checker had no date. It now says so.
Only 7700068 had any sign: a request for a birth had not been answered yet.

The three refusals have other causes.

| seed | what happened |
| --- | --- |
| `HaveOldStamps` 2201482 | The station asked for a birth 5 s after the last fault. One sample was unknown, and the question fell on it. |
| `LateChanges` 2201929 | A steady metric was still dated 4 s too early, 20 s after the last fault, so `sampled_after` could not be met. It looks like a lateness that is remembered until the metric's next change. |
| `Padded` 1100088 | The question's instant lay within a periodic sensor's bound on lateness, so that sensor spanned two samples. The server refused after 18 ms of its 4 s, and tried no later instant. |

**A second reader** accepted the checker's new order, which fails the same samples. The expected failures were too loose: any of two messages was excused whatever its cause, and four of the six seeds had come to pass unnoticed.
The simulated broker now notes a loss that leaves no gap, and only a fault after one is excused. A seed that is expected to fail must fail.

Seed 1100088 has since been mended, and must pass.

## `SoundNodes` 9800733

It answers 21 queries of 30, and 22 are owed. Nothing is wrong. This is the known issue of a sensor that is unknown just after a birth, five times in one run.

Both nodes stamp whole seconds and lag by one, so each birth costs up to 2 s. One lost a message just before the questions began. After the other's loss, the two stations asked within 50 ms of each other, twice in a row, which is too close for either to see the other's request.
Two births in one second look like a copy, so it took a third round. The code is unchanged. The seed is an expected failure, provided that every refusal comes within 3 s of a birth.
