# Every run on separate machines

All runs had 5 servers, TLS, the default policy and 3,000 queries/s. None was repeated on the same build to get a better
result. The method is in [the docs](../docs/real-machines.md).

## Getting machines

Of 20 machines asked for, 15 started, and a request for 5 more was refused. Of the next 100, 89 started. So the first
two runs had 15 machines, and the next three had 104.

A request for 1,000 machines was refused after three minutes, with the advice to ask later and for fewer. Ten minutes
later a request for 256 was refused too. So there was no 1,000-machine run, and none of the builds after `8c03cf1`.

## Run 1: faults, 15 machines, `971d5f7`. Failed.

The audit counted 4 wrong, 11,813 late, 11,568 without a reply, 18 failing classes and 75 loose reachable parts, of 811,393.

**The plan was at fault for most of the late and missing replies.** Three partitions that were meant to part the field
from two servers parted the recorders from them too.

**The 4 wrong replies came from the clocks.** Offsets were corrected at the start, but the clocks then drifted by up to
9 ms. By the end, one field machine was 5 to 8 ms ahead of the other five. In each of the four replies a sensor of that
machine showed its new sample, while a sensor elsewhere, whose sample was due to change 0 to 2 ms earlier, still showed its
old one. The window had been widened by 19 ms, which we had thought covered any clock error. It does not cover this: the
checker looks for one instant on one time line.

We could have let each sample's edge move by the clock error, but that weakens the check. We steered the clocks instead,
from run 3 on. None of those runs had a wrong reply.

The real findings were a field that is slow to leave a leader that it cannot reach, refusals whose reachable part is
wider than the accuracy, and 7,026 `overloaded` refusals in the first 4 s.

## Run 2: scale, 15 machines, `971d5f7`. Not valid.

112 field processes. One field machine of seven, 14% of the field, was cut off. No reply of 450,797 was wrong, stale,
backwards or dropped; 455 were late. The cold start gave almost no answer for 14 s, and about 42,000 refusals, though all
stations had synced within 10 s. During the cut, counts within 200 ms were 44% good at worst.

## Run 3: one process a sensor, 104 machines, `8c03cf1`. Not valid.

Its figures are in the docs. Field processes logged 7,671 lost links. Servers closed idle ones with "connection timed out";
our guess, not tested, is a lost TCP keep-alive meeting the 4 s limit on unacknowledged data.

## Run 4: faults, 104 machines, `8c03cf1`. Failed.

No reply of 774,329 was wrong, stale, backwards or dropped. 397 were late: 357 in the first 4 s, 20 during partitions,
12 under packet loss, and 8 around the first power loss. 19 classes failed and 51 reachable parts were loose. Parting the field from the leader cost
over 3,000 refusals each time: a process waited 300 ms, asked the same server again, and then tried the others in turn.

## Run 5: scale, 104 machines, `8c03cf1`. Not valid.

384 field processes. No reply of 450,797 was wrong, stale, backwards or dropped; 437 were late, mostly `no_server`
refusals. With 5% of the field cut off, counts within 200 ms were 66% good at worst. Killing the leader
cost 1,100 refusals, in a run of 906 ms.
