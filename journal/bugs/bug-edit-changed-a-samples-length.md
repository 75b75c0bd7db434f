# An edit changed the length of a remembered sample

A patch that made an on-demand meter periodic marked its sound `max_rate` as broken, for good. The opposite patch hid a real jump of 30 in 1.5 s, against a rate of 2.

A field process keeps each sensor's last good read through an edit, so that it can see a jump across one. It dated that read by the number of its sample.
A periodic sensor counts samples in periods, and a real one on demand counts them in milliseconds. The check subtracted one kind of number from the other.
In one direction that allowed about a sample for any gap. In the other it allowed nearly the whole age of the station's clock.

The simulation had missed it because it edited only `min` and `station` around a jump.

| option | outcome |
| --- | --- |
| Forget the read when `read` is edited. | Not built. It ends the false alarm, but still hides the jump, although replies show both of its sides. |
| Judge every pair of reads by time alone. | Not built. Servers widen a periodic sensor by whole steps, so the station must test just that. |
| Have each read carry its sample's length, and convert it. | Chosen. |

A periodic read is dated a period and its own age earlier when it is converted. A periodic step allows for those, and a millisecond's step does not.

`TestEditNeitherBreaksASoundRateNorHidesAJump` now edits each column that a station is told of, and `cost` and a label. Under the old rule, 4 of its 15 seeds break a sound rate.
It does not catch the hidden jump, because its clock is too young to excuse so large a one. `TestRateIsJudgedByTimeWhenASensorIsReadInAnotherWay` does, with clocks an hour either side of zero.

One wrong turn: the new search at first failed with the fix too. Its on-demand rows left `heartbeat_ms` out of the source, so its edit of `read` was also an edit of `source`, which rightly begins a new comparison.
