# A good quality hid a bad one beside it

A reader of the connectors' fixes saw that a good `load_quality` hid a bad `quality`. The code took the first mark that it found.
In the same way, `quality` hid `Quality`, and a mark's `code` hid its `validity` of `invalid`.

Every mark now counts, and so does a bad word in any part of one. Whether 0 is bad is learnt apart for marks that stand side by side, or an OPC UA 0 beside a classic 192 would blind a sound sensor.

Four new rows of `TestFieldGivesOnlyItsOwnGoodValue` failed before the fix. Two more show that sound values are still read.
The cost is that a value is unknown while its message's overall quality is bad, even if its own is good.

## Limit bits

A tester then had a dead meter answered under the classic OPC qualities 17, 18, 23, 82 and 86. The code knew only the codes whose two limit bits are 0.
It now masks those bits, and the vendor's byte. Once a mark has been good in the classic way, every other code is bad, including 1.

What a mark has shown is now kept by its name and depth. Its rank among its neighbours, which we used at first, changes when one of them is left out.
Eight more rows of that test failed before the fix. The cost is that a `quality` which is a percentage is taken for bad more often, and the log then suggests `quality=none`.

## A mark that comes only on failure

The tester of that fix had a dead meter answered as 0, because a `quality` of 0 appeared at a depth where no mark had been (`zero-in-another-mark-is-believed`). Keeping each mark's lesson apart had caused that.
A mark's 0 is now believed only if it was there before, or together with, the first code for good. One more row failed before the fix.
