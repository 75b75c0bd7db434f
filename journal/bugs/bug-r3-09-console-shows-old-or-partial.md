# The console showed old or partial results as current and whole

**Found by** the check of the console, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| With six meters out of service, an alarm said "NO, 2,830 to 2,847.5 kW" of a feeder that carried 3,160. Its chart drew a fall. | Neither the page nor `bracket question list` read `skipped`. | The row, the alarm line, the chart and the command all say so. |
| A reply that was a minute old looked live. | A question's status had no age. | It has `age_ms`, from the monotonic clock. The row, the line and the command show it. |
| An old chart was called the last 10 minutes, and its notes outlasted their faults. | It was loaded once for each choice. | It is marked after a minute, and its name renews it. One that failed, or lacks a server, is loaded again. |
| A slow clock hid the newest part of a chart. | The window came from the browser's clock. | It comes from the server's `Date` header. |
| Blind alarms were among "3 more". A site with no alarm said that none holds. | The line took every row for an alarm. | It names decisions only, each once, with likely alarms first. |
| Find missed a hot transformer. | It searched `listed`, which stops at 1,000. | It also searches the ids in `certain` and `possible`. |

We did not make charts renew by themselves, since each load has every server read its disk.

**Tests.** Each row has one in `internal/server/console/test/console.test.js`. See also `TestListSaysWhenAReplyIsPartialOrOld` and `TestEveryServerGivesTheAgeOfAReply`.

**Cost.** While a server is missing, an open chart is read again once a minute, and more often at first.

**Left.** A reply does not say which groups its skipped sensors are of, so every group of that question is marked. Find cannot search the labels of sensors past the first 1,000, and says so.
