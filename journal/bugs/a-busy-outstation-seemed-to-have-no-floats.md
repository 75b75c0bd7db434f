# A busy outstation seemed to have no floats

**Found by** the attempt to break [the search for points with no float](a-dnp3-point-was-judged-by-its-neighbours.md), in two forms.

**A busy spell.** An outstation answered a fifth of the reads with no points for 15 s. Long afterwards 0.97 was answered as exactly 0. One empty reply to a lone float had passed for proof, whatever it indicated.
Now "already executing" proves nothing, and a point that has given a float on this connection is asked again in the next turn. `TestEmptyRepliesOfABusySpellCostNoFraction` shows it.

**A point that is offline.** One with no float was taken as bad before it was sought. So it spoiled the first read of floats in every turn, and neighbours with scaled integers stayed unknown. It was then sought like any other, which [went too far](an-offline-point-seemed-to-have-no-float.md).

**Left.** Two empty replies with no sign of being busy, before a connection's first float, are what an outstation with no floats gives. They cost that point its fraction until the next connection. [A later fix](a-verdict-on-a-dnp3-float-was-final.md) shortened that.
An outstation that drops its floats with no new connection leaves those points unknown until one.

The finder's cases hold in all five forms that we ran. No tester has tried this fix.
