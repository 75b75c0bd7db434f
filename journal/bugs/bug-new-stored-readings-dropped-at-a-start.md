# A start could drop the stored readings outside the limits

Found by the check of the operator's tools. A meter had read 150 against a limit of 100, and its station was away. `max(load) > 120` was answered with no in three ways.

| how | cause | fix | test |
| --- | --- | --- | --- |
| One read of `out-of-range.json` failed at a lone server's start. | Any error counted as an empty file, since other servers would have the readings too. | The server does not start, as with its log. | `TestServerDoesNotStartWithoutReadingsThatItCannotRead` |
| The log was damaged, and a backup was restored. | The readings were matched against the empty inventory and dropped, and the file was then overwritten. | A store with no sensors keeps what it is given for its successor, and nothing is saved until there is an inventory. | `TestReadingOutsideTheLimitsOutlastsTheLossOfEveryLog` |
| Every disk was lost while the station ran on, and its meter had failed since. | The empty cluster told the station that it was unlisted, and it forgot its sensors. | The station keeps such readings for the next list that has the same sensor and source. | `TestExcursionOutlastsAnInventoryThatLacksItsStation` |

Keeping the readings in the node was the first plan. A server that alone has the file must tell the others, and its message can reach them before they have the inventory.
In the store they are kept whichever comes first.

The third was first taken for the station that forgot a reading at the next bad one. Its case still failed once that was mended.
The attempt to break these fixes found two places that they had missed: a station whose sensors are all on demand, and the copy for a server that joins before the restore. The same tests now cover both.

A damaged file was still passed over with a warning, and gave the same wrong answer. It now stops the start too, and the message names the file to delete.
The test had called only the function that reads it. It now starts a server, and was seen to fail both with any error ignored and with only damage ignored.

**Since then.** The file, and the exchange between servers, have been replaced by [the log](../servers/logging-breaches.md).
