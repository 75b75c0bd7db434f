# A good quality hid a bad one beside it

A reader of the connectors' fixes saw that a good `load_quality` hid a bad `quality`. The code took the first mark that it found.
In the same way, `quality` hid `Quality`, and a mark's `code` hid its `validity` of `invalid`.

Every mark now counts, and so does a bad word in any part of one. Whether 0 is bad is learnt apart for marks that stand side by side, or an OPC UA 0 beside a classic 192 would blind a sound sensor.

Four new rows of `TestFieldGivesOnlyItsOwnGoodValue` failed before the fix. Two more show that sound values are still read.
The cost is that a value is unknown while its message's overall quality is bad, even if its own is good.
