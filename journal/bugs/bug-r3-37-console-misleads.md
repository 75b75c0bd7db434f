# Small ways in which the console misled

**Found by** the check of the console, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| After a click on a card, the details were another card's. | Only its title listened. | The whole card does. |
| After a crash, a chart said that records were damaged, with no time or amount. | A search gives only a flag. | The note names the usual causes, and the chart's own blanks. |
| Coming back to Live flashed "The alarms are not known". | Nothing is asked from other views, but the reading still aged into a warning. | The page says that it is asking, and warns if that takes 4 s. |
| The Sensors plot outlasted its refused card by 7 s. | It waited for its own query's timeout. | It goes with the card's reply. |
| Listed values had no unit. | A count's unit is "sensors", so none was used. | A count takes its quantity's, from the catalog. |
| A relabelled group said CANNOT TELL with no reason. | The reason was looked for in a reply that lacks the group. | The row says why. |
| The keyboard's focus was lost when alarms changed order. | The link's cell was replaced. | The focus follows the link. |

**Tests.** Each is in `internal/server/console/test/console.test.js`. The fixes cost nothing.
