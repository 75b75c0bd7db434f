# The console misled in small ways

**Found by** the check of the console, in two tabs of Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| "Out of service" stayed beside "Every sensor is in service". | The notice spoke of the present. | It says what was done, and when. |
| Acknowledging several alarms skipped one in silence. | Only a count was shown, perhaps off the screen. | The skipped ones are named, and the notice is scrolled to. |
| A long overload looked new, and critical alarms had no severity. | The line took its first row, which was the newest. No severity means critical. | It takes the oldest, and always gives the severity. |
| The form said `every_ms` and "Failed to fetch". | It passed on the server's and the browser's words. | It puts them in its own captions and in seconds. The limits stay only on the server. |
| An edit trimmed a label that it had not touched. | Every line was trimmed. | Only a changed line is. |
| An edit just after a save began from the old values. | The table waited for its poll. | A save renews it first. |
| An alarm that skipped its only sensor could not be edited. | The leader found no sensor. | An edit is then judged as if they were in service. |
| A sensor's alarm charted the whole count. | Only the count is recorded. | The chart says so. |
| New cards took the last card's age. | The form kept it. | It is cleared with the question. |
| `station-3` was lost among stations 30 to 39. | Only a whole id came first. | So does a whole station. |
| A small wall had text of 8 px. | Text was sized only to its card. | It is at least 11 px. |
| Someone in two groups with scopes was offered no meter. | The search read their joined scopes as one selector. | It tries each. |
| An operator kept an alarm that an administrator had edited, against the manual. | The form sent `owner` back, and a test demanded that. | It is left out, as the command leaves it. |

The last two were found by the check of the connectors and clients.

**Tests.** The console's `console.test.js` and `operate.test.js`, `TestQuestionThatSkipsAllItsSensorsCanBeEdited`, `TestPersonMayChangeTheSensorsOfAllTheirGroups`, and `TestSensorsAreFoundWithWhatTheCallerMayChange`.
