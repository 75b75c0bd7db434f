# A DNP3 point was judged by its neighbours

**Found by** a tester who read [the last fix](a-dnp3-comparison-took-too-little-for-proof.md), on real processes. The table of habits found the third form.

| how it showed | cause |
| --- | --- |
| An outstation said "object unknown" for its one point with no float, which was the last. A neighbour's 0.97 was answered as exactly 0. | The last point spoke for all, to spare a search. |
| 200 points had no floats, and the outstation said "parameter error". Their sum was refused for ten periods after each connection. | The search halved down to each point, sent a marker after each empty reply, and stopped after 40 reads in a turn. |
| An outstation gave a whole read as integers, because one point had no float. All lost their fractions. | An integer in a shared reply was taken to speak for its own point. |

**Fix.** One rule is left: a point has no float only if it was asked for alone, and until then it is unknown. No indication is looked at. The search asks for one point, and doubles its requests while floats are given. It may hold the line for 5 s in a turn, or half a period if that is longer, and the next turn goes on where it stopped. Points that are still sought are left out of the shared read, so they blind no other.

An empty reply could be a late one to a marker, and that was taken as a refusal too. Replies come in order, so none is left once a read has been given points. Only then does a refusal count, and it needs no marker after it.

**What it deleted.** The halving, the shortcut, and the rule for integers in a shared reply.

**Cost.** An outstation with no floats takes one request for each point on each connection. That was five with "parameter error", but none with "object unknown", so such an outstation now waits longer on a slow line. With 200 points and 100 ms a request, on real processes, the first sum took 24 s, where it took 2 s. `type=int32` spares it.

No exact answer can be cheaper. Take an outstation with no floats, and another whose point *k* alone holds 7.5, and which refuses any read that names a float that it lacks. They differ only in the reply to *k* alone, for any *k*.

| turned down | why |
| --- | --- |
| Give the integer, widened by a count, until the point is settled | A reading has one value. Only a deadband widens it, which is the same for all of a sensor's readings, so this needs a new message. |
| Remember across connections | New settings come with a new connection. A point that had gained a float would be cut short until it was asked for again. |
| Ask for the float of an index that does not exist, or for all floats at once | Either trusts an outstation to refuse for the reason that it names, which is how the first form came about. |
| Take silence for a refusal | It looks like a lost reply. An outstation that ignores the request, against the standard, still needs `type=int32`. |

**Tests.** `TestFirstReadOfEachConnectionIsTrueWhicheverPointsLackFloats` crosses 11 sets of points with 13 ways to refuse. It demands every true value in the first read, and bounds the requests. Of its 143 rows, 26 gave a wrong value before, and 80 none.
The others in floatless_test.go cover a slow line, silence and a marker's reply. Both finds are cases in known/mended.
