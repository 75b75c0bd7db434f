# One edit ended an alarm wrongly, and another failed to end it

**Found by** a tester of the operator's tools, under real Prometheus.

| case | how it showed | cause |
| --- | --- | --- |
| `edit-of-the-period-ends-a-blind-alarm` | A new `--every` ended the alert of a group that had lost its meter. | Any change to the question counted as a replacement. That was a regression. |
| `replaced-alarm-outlasts-an-outage-of-prometheus` | An alert never ended if its question was replaced while Prometheus was down. | Servers told of the end for ten minutes, but Prometheus remembers the alarm for a day. |

**Fix.** Only another query ends the alarm of a missing group. An edit that keeps the query also keeps that group in `question list`, so the list and the alert agree.
The last clearing of a group that has held is told for a day. That also covers a no which is followed by the loss of the group's sensors.

**Tests.** `TestOnlyAnotherQueryEndsTheAlarmOfAGroupWithNoSensors` and `TestEndOfAnAlarmIsToldForAsLongAsMonitoringRemembersTheAlarm`, both seen to fail.
The judge of the random histories now requires the alert to go on after such an edit.

**Cost.** One series for a day, for each group that held and has gone.

**Left.** A question keeps at most 1,000 such groups beyond ten minutes. The end is also missed if Prometheus runs for over a day and can scrape no server.

**A second reader** accepted that, and the series that were added to `alerts_test.yml`, which every server exports. Two earlier changes to the judge were looser than the manual.
It demanded nothing after any slow scrape, even of an alarm that had long been on, and it overlooked holds and noes that were ten minutes old. Without those excuses, the same six of 255 histories failed.
