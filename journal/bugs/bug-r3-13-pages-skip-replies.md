# Paging through the record skipped replies

**Found by** the check of clocks and the record: `paging-skips-replies`, `history-goes-on-from-too-early`, and a clock that was set back.

**Cause.** A search took the order of storing for the order of time. A standing reply is stored a tick after its time, and a clock can step back.
The command also rounded the time to go on from down to a second.

**Fix.** A search keeps the latest records by their times, visits files by their latest record, and stops only when no block can improve on what it has. The command prints milliseconds.

**Tests.** `TestPagesThatRunOutOfRoomSkipNothing` never reached its last page on 8a76d5be, so it now gives up after five. `ExamplePrintGaps` checks the time.
The plain twin of `TestIndexedSearchAgreesWithThePlainOne` had the same mistake, although its clock stepped back. It now sorts by time, and fails on 8a76d5be.

**Left.** More replies in one millisecond than a page holds cannot be paged by time alone.
