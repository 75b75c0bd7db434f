# A sound new row looked shifted

**Found by** the fourth check of the operator's tools.

**How it showed.** A line from a new bus into one that had only been a `from_bus` was refused, and the message blamed `1,50`, its cost and latency.

**Cause.** The check of 8abfef0 weighed only labels. Any join to their left moved the known bus under `from_bus`.

**Fix.** A join explains nothing if it empties a required cell, or would move two neighbouring numbers that stored sensors have in those columns.
`TestNumbersInTheirPlacesShowThatARowIsNotShifted` shows it.

**Rejected.** Never joining two numbers would let an unquoted `2,500` in as a `max` of 2 and a period of 500.

**Cost.** A sound row with such labels and no two familiar numbers can still need `as_is`.
