# Four more ways for a gateway to cross replies

**Found by** the checks of the polled connectors and of what the journal admits.

**How it showed.** One register's value was answered as another's, behind a gateway that has a timeout of 100 ms, or says "busy" and passes the request on, or gives a late reply another unit's number. It also followed a crash of the station's machine.

**Cause.** In each, a reply was on its way that the ledger did not list. Three were stated assumptions.

**Fix.** A reply that is feared is owed, wherever a marker can end the debt (`endsDebts`). A unit that ignores markers never ends its first debt, which stands in for one such reply.

| feared reply | now |
| --- | --- |
| A repeat after a timeout of any length | A reply that is 25 ms slower than the unit's usual spread owes every copy (`rhythm.go`). |
| After "busy", or the first refusal of a block that was given before | The request stays owed. |
| To the request under way at a crash | A process owes one more than the record that it inherits. The record is synced after each of a unit's first 16 silences in a row, and so is an RTU's. |
| Under another unit's number | For two waits after a miss, the others' changed values are the middle one of three (`outvote.go`). |

**Tests.** `crossing_test.go` has seeded gateways with real timeouts, which the search of decisions lacks. That search now has a "busy" that is not final.

**Cost.** A marker after such a reply, or up to three if the unit refuses them. Replies that vary from 60 to 160 ms cost none in 300 reads.

| what failed | why |
| --- | --- |
| A floor of 100 ms in place of 200 (argued) | It only moves the limit, and blinds jittery units that ignore markers. |
| Measure a stall from the quickest reply | The search crossed values in 4 seeds of 60. Two late replies in a row come at once, and the quickest was then 1 ns for good. |
| Let any reply shorten the usual time | It crossed values in 5 seeds of 2,000, for the same reason. Only a reply that can be to no earlier request now does. |
| Confirm the other units' moving values (argued) | The third reply is taken unconfirmed, so a reply that is three requests late still passes. |

**Left.** A repeat that hides within a link's own jitter. A gateway that makes up a prompt refusal while its unit is already behind: the search met that while its gateway kept stray replies for ever, and it now keeps them for 500 ms. Several replies in a row under another unit's number, or one that is later than two waits. [A later fix](bug-r3-12-strays-and-made-up-refusals.md) took up all but the first.
