# Two whole floats hid a fraction

**Found by** the check of the devices, on real processes, in plain use.

**How it showed.** DNP3 analogs with no `type` rose steadily in tenths. About one comparison in a hundred answered a value that the point never had, such as 287 for 287.5.

**Cause.** If the floats on both sides of an integer were whole, the point was taken to hold only whole numbers, and its integer was used. That was meant for a whole number that moves too fast for any agreement.

**Fix.** Such an integer is used only if the point's floats have moved eight times and none had a fraction, or they are too large to have one. Until then it is unknown in such a turn.

**The first fix gave a wrong answer of its own,** which a tester of the fixes found. Meanwhile it took the float of a source with no `scale`, if the integer was within a quarter of it. An outstation that scales its integers by 1.2 then had 600 answered as 500. That rule is gone: no float is used unless one has agreed with an integer.
The first fix also counted the moves afresh on each connection, so a line that often drops was never read. They are now kept.

| turned down | why |
| --- | --- |
| Demand that the two floats are equal, as the finder suggested | A whole number that never rests would never be read. |
| Go only by whether a fraction has been seen | The first comparison of a connection has seen nothing. |
| Take the float of a source with a `scale` too | One jump by about that scale would have it misread many times over, to save a fraction. |

**Cost.** A whole number that changes with every request is unknown in its station's first three or four reads. known/dnp3-whole-moving-value-with-a-scale-is-unknown.case shows that. A value that is whole after each of its first eight moves, and then has a fraction only when its integer is asked for, still loses it. That is [the flicker](a-verdict-on-a-dnp3-float-was-final.md#what-is-left) in another form.

**Tests.** `TestRisingValueIsNeverReadAsOneThatItDidNotHave` failed before, as did known/mended/dnp3-moving-value-between-two-whole-floats.case. `TestWholeNumberThatNeverRestsIsSoonRead` guards sound outstations. Its row with no scale now allows the same three unknown reads as the others.
`TestFloatIsNotTakenForAnIntegerThatIsScaledALittle` and `TestWholeNumberThatNeverRestsIsReadAcrossShortConnections` failed on the first fix, as did known/mended/dnp3-near-scale-gives-the-float.case.
