# Two whole floats hid a fraction

**Found by** the check of the devices, on real processes, in plain use.

**How it showed.** DNP3 analogs with no `type` rose steadily in tenths. About one comparison in a hundred answered a value that the point never had, such as 287 for 287.5.

**Cause.** If the floats on both sides of an integer were whole, the point was taken to hold only whole numbers, and its integer was used. That was meant for a whole number that moves too fast for any agreement.

**Fix.** Such an integer is used only if the point's floats have moved eight times on this connection and none had a fraction, or they are too large to have one. Until then, a source with no `scale` or `offset` takes the float, if the integer is within a quarter of both. Any other is unknown in that turn.

| turned down | why |
| --- | --- |
| Demand that the two floats are equal, as the finder suggested | A whole number that never rests would never be read. |
| Go only by whether a fraction has been seen | The first comparison of a connection has seen nothing. |
| Take the float of a source with a `scale` too | One jump by about that scale would have it misread many times over, to save a fraction. |

**Cost.** A whole number that changes with every request is unknown in a connection's first three reads, if it has a scale or is small. A value that is whole after each of its first eight moves, and then has a fraction only when its integer is asked for, still loses it. That is [the flicker](a-verdict-on-a-dnp3-float-was-final.md#what-is-left) in another form.

**Tests.** `TestRisingValueIsNeverReadAsOneThatItDidNotHave` failed before, as did known/mended/dnp3-moving-value-between-two-whole-floats.case. `TestWholeNumberThatNeverRestsIsSoonRead` guards sound outstations.
