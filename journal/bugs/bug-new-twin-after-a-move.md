# One point under two names counted twice after its address changed

**Found by** the attempt to break the device fixes, as a lead.

**How it showed.** Two on-demand sensors read one register under two host names, and the second was refused. The meter got a new address, and both names followed.
A load of 80.8 was then summed as [159.4, 163.8].

**Cause.** A sensor's claim names the address at which it was last read. The first sensor was not read again, since its old value still stood, so the second found no claim at the new address.

**Fix.** When a name leads to a new address, the other names with claims on the old one are looked up. Their claims move if they lead there too, or cannot be looked up (`twins.go`).

**Test.** `TestTwinStaysUnknownWhenBothNamesMove`. It also has the repair, in which only one name moves.

**Cost.** One lookup for each such name, at a change of address.

**Left.** If the second name is first used only after the move, nothing links the two addresses until the first sensor is read again. That is the known issue of one device at two addresses.
