# The console makes changes

## The problem

A trial of d92c87f0 in a real browser found that an operator had to leave the page to add an alarm, to acknowledge one, or to take a meter out of service.
It also found fourteen places where the page misled. Most had one of three causes:

- **It showed a reply's own interval, where the reader wanted something else.** For a ranking that is the last place, and for groups it is the hull of them all.
- **It kept no past.** "Since" was the present run of yes, which any refusal ends, and a chart dropped each reply whose text was not today's.
- **It showed a reason's code, and not the sensor.** One code, `unreachable`, covers a dead link, a meter that is off its scale, and one that is out of service.

## Decisions

| matter | tried or weighed | chosen |
| --- | --- | --- |
| When an alarm was raised | The page could remember it, but a reload or a second desk would disagree. The record of replies has it, but every server reads its disk for that. | The count of an alarm's transitions already skips to the time of each hold, is the same on all servers, and outlasts a failover. `raised_at_ms` decodes it, so nothing new is stored. The time of clearing is not in the count, and is not shown. |
| Which meters are out | The repair list exported the whole inventory, parsed the CSV, and undid the guards against spreadsheets with its own copy of the server's pattern. | `GET /v1/sensors`. The parser, the copy and the test that kept the two alike are gone. |
| What a caller may change | Matching a scope in the page would be a second parser of selectors. | The server marks each sensor `may_change`. The role comes from `/v1/me`. I first put the caller in `/v1/status`, and took that out when sign-in added its own path. |
| Which fields an edit sends | With a list of the known settings, an edit would silently drop one that is added later. | It sends all but the fields of state. A new field of state then gives a refusal that somebody sees. |
| Two people editing one alarm | A condition on the `PUT` would be exact, but an older leader would ignore or refuse it. | The page reads the question just before it sends. That leaves a gap of milliseconds, not of the minutes for which a form is open. |
| A count's list of sensors | No order of the known intervals is the order of the values: a very hot transformer may have a wide band, whose low end is near the threshold. | The list says that it is no ranking, and a button asks the `topk`, at its cost. |

## What only a run at full size showed

These were seen with `bracket up`, at 100,000 sensors on four shared cores.

- I first showed a ranking's sensors only for an answer. Two meters out of service refused `topk(5, temperature)`, and the card went back to showing the fifth value.
  A real site always has such a meter. The card now shows the ranking of the reachable sensors, and says that the true one may differ.
- I took a station with any `silent_ms` for a silent one, and put those first in the command's table. A station has some from its first late probe,
  so the table was ten rows of 350 ms with no sensor named: the same complaint, only shorter. Under 2 s now counts as slow.
- An alarm with `each` over 48,000 transformers had 1,001 holds, which filled the line of alarms. A question with more than three is now named once.
- The part for "the other sensors" has no name, and holds that begin in one round have one number. So acknowledging that part alone would have taken in all 1,001. The form now says so.

| at that size | time |
| --- | --- |
| List the sensors that are out of service | 6 ms |
| Search all ids and stations, paced as a long reply | 41 and 55 ms |
| Read the standing questions, with 1,004 parts (165 kB) | 27 ms |
| Acknowledge 1,001 holds, from the click to the notice | 90 ms |

Each is one run on a busy machine. None was timed at a million sensors.

## Tests

`operate.test.js` works a site with TLS through five tokens: a reader, an administrator, and operators with a scope, with a budget and with neither.
Ten of the new tests in `console.test.js` were run against the build from before, and all failed there.
