# Two Modbus lines that stay full

**Found by** the check of the known issues. Both cases still fail, with refusals and no wrong value. The ways below were argued, and not built.

| case | way | why not |
| --- | --- | --- |
| `units-that-ignore-every-marker` | Drop the debt that a new unit begins with. | A gateway that is one reply behind sends the same bytes as a sound unit whose value changes a period later. Only a second request tells them apart, and 24 requests of 50 ms do not fit in a second. |
| | Date each reply by its oldest possible request. | The current period then has no sample until the next one has begun, so a query with a short deadline is still refused. |
| `exact-sum-on-a-busy-line` | Read a value once if it changes in every period, and check only its jumps. | A stray reply that is no jump would then pass for every such value, and not only for restless ones. |

A marker that a unit answers, `masters=one` for the second case, or a longer period makes room.

## Both ways for units that ignore markers were then built

Neither was kept.

- **Ending the first debt once all four kinds of marker were ignored** made the case hold, with 25 of 25 answered, and passed every test of the driver.
  But a gateway that keeps an old reply for the next request of its length then gave 18 wrong values in 40 reads. `TestIgnoredMarkersDoNotEndTheDebtThatAUnitBeginsWith` now guards that.
- **One request a period, dated by the request before it,** had 17 and 18 of 25 answered, so the case still failed. Every sample of such a unit was also a period older.
