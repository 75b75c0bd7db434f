# Capping the policy's work

On sites where operators cut the fleet by several labels, a sensor is in about 40 questions at a time. The policy repriced each of them, with a pass
over its members, inside whichever acknowledgement or probe came first. That left the leader no time for queries, and it never recovered.

Each row is one run of a site of 100,000 sensors at 3,000 queries/s, on a 32-core machine that other work kept about 80% busy. None was valid.

| cap | first site: answered | its field cost | second site: answered | its field cost |
| --- | --- | --- | --- | --- |
| none | 5.0% | | | |
| a twelfth of the time for prices and surveys | 94.1% | 64,000 | 90.6% | 69,000 |
| the same twelfth, shared with the listing of new demands | 99.9% | 112,000 | 99.9% | 101,000 |
| **a sixteenth for each of the three** | 99.7% | 62,000 | 85.2% | 70,000 |

The shared cap answers most, but listing used it up. Mins and maxes then went without surveys, and the first site's voltages cost 86,000 instead of 34,000.
I kept the separate caps, since a later design is to be measured against this one, and an inflated cost would flatter it.

The second site is not settled. Its leader was 92% busy, and refused in bursts. With the machine overloaded, the shared cap and a thirty-second for each
were run side by side, and both answered only 68 to 70% after the warm-up. So other work on the machine matters more than the choice of cap.

Work is counted in visits and not timed, so that a simulation repeats. The built-in grid at a tenth costs 741 a second with or without the caps.
