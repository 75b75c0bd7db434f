# The console showed old things as current, cut lists silently, and named the wrong cause

**Found by** the check of the console, in Chromium. Each row has a test in internal/server/console/test/console.test.js.

| it showed | cause | fix |
| --- | --- | --- |
| Two sensors with 1,500 refusals ranked below those with one. | The order was by "blocked alone". | It is by all refusals, and stations are shown too. |
| Rankings outlived the server, and omitted the record's gaps. | They were redrawn only after a status. | They go with the status, or after 30 s, and tell of gaps as the command does. |
| "0 sensors in trouble" under a refusal with blockers. | The list is asked with a longer deadline, to fit its explanation. | The card's own blockers are added. |
| An old repair list looked current. | Nothing dated it, and Copy overwrote its time. | It is marked once the inventory or the card's status changes. |
| Lists of 100 looked whole. | A reply names no more. | They say so, and the repair list takes further names from the status. |
| A reading over its limit was "cannot be reached" and "bad reading". | The reason `unreachable` covers more than its name. | The card names all causes, and the list the true one. |
| Opening Sensors turned answers into refusals. | The card itself added `explain`. | That is a query of its own. |
| Slow cards starved a quick one, and kept an answer for 10 s. | One queue for five connections, and a life of two deadlines. | Slow cards may hold only three. A reply lasts until its successor is overdue. |
| Figures froze behind the dialog for a token. | Calls waited for the dialog. | They fail at once while it is open. |
| Reasons were lost or altered. | The export's apostrophes were kept. | They are undone. |

Smaller: a tap reads the plot, a quantity with a space is quoted, a typo returns to the form, tables start on their first page, Browse stays open,
a wall cuts a long question short and not its result, groups with no name or two labels can be told apart, and a link's faults are named.
Two changes of style have no test: figures do not break across lines, and the fault bar does not cover a focused button.

**Cost.** The Sensors view asks its card's question once more every 2 s. Over plain HTTP, more than three cards that take all of a long deadline are renewed less often.
Sending waiting cards together on one stream was considered, and dropped: a quick card would then wait for the slowest in its batch.
