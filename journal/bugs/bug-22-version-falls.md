# Bug 22: `version` fell after disks were lost

**Found by** the checks of the record, the evidence and the operator's tools.

**How it showed.** After a restore on empty folders, `version` fell from 555850083162 to 274877906944. It also fell beside a surviving field process, if a restarted one was heard first.

**Cause.** Its high bits were the epoch, which began again at 65. Only a field process could tell how high it had been.

**Fix.** A founding's first epoch is at least the Unix time in milliseconds. `version` is the generation's epoch plus 2^53 - 2^46, which is above every earlier release's
unless that had used over 99% of its epochs. The limit of 2^21 epochs goes too, and with it the server that exited at the last one (part of bug 33).
A field process's false claim now multiplies the epoch's lead over the founding, so it can neither use the epochs up nor force more than four elections (part of bug 40).

**Tests.** `TestVersionRisesAfterEveryDiskIsLostThoughTheFieldIsSilent`. The two older tests of the field's word now set the clocks back, or the floor would pass them by itself.

**Cost.** `version` no longer rises each second within a generation, which was never promised. The checkers' test of it is so much weaker, and their test of each sensor's reports is as it was.

**Tried on paper.** Keeping the seconds in the low bits leaves 20 bits for the epoch, too few for a clock. Adding them to the epoch lets a server whose clock is ahead raise `version` above the next generation's.

**Left.** With the disks lost, the clocks behind, and a restarted field process heard first, nothing can tell.

That cannot be mended. The servers are then in exactly the state of a first start: empty disks, a clock that they cannot check, and a field that knows of no
earlier generation. A process that does know may be cut off for any time, and to wait for every station would let one dead station stop a new cluster for good.

**Later.** Stations now [remember the generation](../servers/stations-as-witnesses.md) across their own restarts. The simulation then found one more way for an epoch to fall. A group that was founded while
every disk was full left only its ballot and index in each disk's note, so the next founding went by the wall clock alone. The note now holds the term too.
`TestEpochsRiseAcrossFoundingsOnFullDisksThoughTheClocksGoBack` failed without it.
