# Every run on separate machines

All runs had 5 servers of 4 cores, TLS, the default policy and 3,000 queries/s, unless it says otherwise. None was repeated on the
same build to get a better result. They had one leader. [Later runs](a-thousand-machines.md) have none.

## Getting machines

The provider was nearly full throughout. Before the first release, 15 of 20 machines started, and then 89 of 100. Requests for
1,000, 256, 16 and 7 were refused.

Afterwards a request for 32 was refused, and one for 20 granted. Later requests to add to those got 7 of 9, none of 2,
1 of 2, none of 80, and 26 of 40. An hour later, 794 of 929 started, in 20 minutes.

## Before the first release

| run | machines | commit | result |
| --- | --- | --- | --- |
| faults | 15 | `971d5f7` | 4 judged wrong, 11,813 late and 11,568 without a reply, of 811,393. Most came from our plan, which cut off the recorders too. |
| scale | 15 | `971d5f7` | 455 late. The cold start gave almost no answer for 14 s. |
| one process a sensor, 9,600 | 104 | `8c03cf1` | 1,428 late, and two needless elections. A server took 1.2 to 1.5 GB. |
| faults | 104 | `8c03cf1` | 397 late, 357 of them in the cold start. Parting the field from the leader cost over 3,000 refusals. |
| scale | 104 | `8c03cf1` | 437 late. Killing the leader caused refusals for 906 ms. |

Apart from those four, no reply was wrong, stale, backwards or dropped.

## Skew between field machines

In the first run the clocks drifted, until one field machine was 5 to 8 ms ahead of the other five. In each of the four replies a
sensor of that machine showed its new sample, while a sensor elsewhere, due to change 0 to 2 ms earlier, still showed its old one.
The window had been widened by 19 ms, which we had thought covered any clock error. It does not cover this: the checker looks for
one instant on one time line, and the simulated field had several.

Steering the clocks made it rare, but left the checkers unsound. Letting every sample's edge move, for every reply, would
have weakened them unseen. So both now test a reply strictly first, and only after a failure allow each sample to outlast its
time by the measured skew. They count those replies. No run since has needed it.

## Two kinds of caller

Promise 2 is made for the client libraries, but the audit sends raw HTTP with no retry. Each fault run now sends half its queries
each way. The audit alone would then have seen half of the repeats, called more queries new, and excused more refusals. So it
is told of the other half.

## The runs since

No reply in any of them was wrong, stale, backwards or dropped. Late replies are those of the Go client, then the raw caller's.

| run | machines | commit | late | refusals after losing the leader, ms | other findings |
| --- | --- | --- | --- | --- | --- |
| faults | 20 | `7801945` | 0, 38 | 452 to 637 | The field parted from the leader: 1,350 refusals, 12 classes failed. |
| faults | 20 | `f97063f` | 1, 3 | 381 to 615 | 6 classes failed, from the same fault. |
| scale | 20 | `221ec74` | 1 | 310 | All classes were good. |
| cold start | 20 | `75bd28b` | 0 | | |
| faults | 20 | `53b3a2e` | 0, 15 | 150 to 481 | 6 classes failed, as before. |
| scale | 46 | `8f8899c` | 13 | 251 | 3 classes of counts were 96 to 98% good during the cut. |
| one process a sensor, 3,800 | 46 | `be050f6` | 16 | | All classes were good. |
| cold start, twice | 46 | `625bd7b` | 0, then 14 | | Both were meant to avoid the leader, and our script spoilt both: first the field started late, then another server led. |
| scale, asking only followers | 46 | `d01fc08` | 0 | 306 | Valid. |
| faults | 46 | `8cda18a` | 89,218; not judged | 193 to 437 | Spoilt: our script left four servers unstarted for the first minute. |
| restarting the leader | 46 | `e6bc94d` | 0, 5 | | Valid for the Go client, which now chose the followers itself. |
| faults, with the recorder resending after 8 ms | 20 | `e06cc52` | 0, 1 | up to 406 | 6 classes failed, as before. |
| faults | 20 | `8568196` | 0, 0 | 218 to 483 | 6 classes failed, as before. |
| one process a sensor, 3,800 | 46 | `8568196` | 24 | | All at the sender that metered the field. |
| scale | 840 | `8568196` | 25,025 | | 378 elections in 150 s; 3% answered. |

**Late in the cold start.** Up to `d01fc08`, all but one of the Go client's late replies were `no_server` refusals in the first second. We guessed at
garbage collection, and the leader did have collections of 37 and 30 ms then, against 6 ms usually. But on 46 machines even UDP
pings to the leader's machine took 20 to 127 ms in that second, while the followers' stayed under 15 ms. Its tunnels were swamped by
the first probes, and no timer in that machine can make up for that. A follower's can, so the Go client now asks the leader last.
The other late reply came as the sender's own machine stalled for 36 ms, at the very end of a run. It happened again in the
next such run, to the same sender, which takes a last reading of every field process then. So in the largest run each field machine was to read its own, but
our untried script for that gave only zeros.

**Late for the raw caller.** In the first three fault runs, 49 of the 56 came under packet loss, in bursts on one connection. Three came from a leader that had just been
flooded. Four had no fault near them, and we first blamed the virtual machine. The same moments showed in the pings of a later run, so
the cause was in the load: each shared a connection with a 7.5 MB explanation.

**Refusals after losing the leader.** The last 300 ms of each run of them were `overloaded`, while the new leader took its snapshots.
It now takes those first, and the runs fell below 500 ms.

**Counts during the cut** came back from the server's timer, at physical limits, because the leader left their refusals to the last
moment. It now refuses as soon as that is certain and tight.

## The run on 840 machines

The warning was there on 46 machines: pings to the leader reached 127 ms in the cold start, against an election timeout of 130 ms. We
treated that as a problem of late replies, and cured it in the client. We expected servers of 8 cores to give enough room. They did
not, though their machines were only about half busy. We had rehearsed at nothing between 46 and 840, and there was no time for a second run.

[The cause was found later](../field/thousands-of-field-links.md), on 100 machines.

## The soak

At `221ec74`, on one machine of 4 cores, no promise was broken in 540,582 replies. Two classes of sums were 98.75 and 98.9% good.
Both held the start of a cut of 151 sensors, within 10 s of a loss of the leader. A second soak, at `8cda18a`, was stopped after
19 minutes to make room for the last. That one, at `8568196`, also broke no promise, and had two classes of sums just under 99%.

## The field parted from the leader

This was the one fault that still failed the rule for refusals, until [seeks were timed by the link](../field/thousands-of-field-links.md). A field process waited 160 ms before it sought a
relay, and a class allows about 100 ms of refusals. A shorter wait would make every slow uplink pay for seeks. Listing the fault
as one of a server would excuse its first second, but the workload format has no such fault, so we left it unexcused.

## Later runs

Those on 100 to 400 machines are in [thousands of field links](../field/thousands-of-field-links.md), and those on 20 in [the audit's journal](independent-audit.md).
