# A leader on a slow machine

**Problem.** On 20 machines, `12acabb` failed one class by three replies, with no fault in force. One server's machine had twice the others' ping time. While it led five servers,
the median reply took 84 ms instead of 55, and a stall of about 0.1 s then refused too much. We had no profile. The median had risen just as two followers came back,
so we suspected the number of packets, which those machines' tunnels pay for in CPU.

On loopback, with five servers and 24 field processes, the leader had 18,300 packets a second. The field had 9,200 of them, the other servers 6,500, and its own callers 2,500.
A field process sent nearly every frame in a packet of its own.

We used [the cold start's tunnels](../planning/the-cold-start.md#reproducing-it), with three servers of two cores, and raised the time for each packet until the old code failed.
Each run is 14 s of `day`, of which the 10,820 queries with 200 ms deadlines after 6 s are counted. Only their time and status were judged. Versions ran in turn.

| a field process | µs a packet | median, ms | refused | late |
| --- | --- | --- | --- | --- |
| sends at once | 28 | 74, 76, 71 | 15, 14, 6 | 0 |
| gathers until it is answered, for up to 10 ms (`5c3675a`) | 28 | 65, 75, 64 | 6, 14, 7 | 0 |
| sends at once | 36 | 110, 122, 177, 155 | 596, 1,541, 4,735, 2,563 | 97, 292, 1,381, 700 |
| always leaves 10 ms between messages | 36 | 69 | 10 | 0 |
| gathers until it is answered | 36 | 84, 74, 73 | 16, 12, 13 | 0 |
| **does so only if the last answer took over 5 ms** | 36 | 94, 88 | 41, 37 | 0 |

We tried fixed gaps first, one run each, while looking for the time at which the old code fails. At 22 and 26 µs, sending at once refused 26 and 10, a gap of 6 ms
refused 47 and 16, and one of 10 ms refused 9 and 6. The 10 ms gap refused 7 at 24 µs and 11 at 28. On a busier machine, sending at once refused 1,608 at 30 µs.

A fixed gap is best for a slow leader, but every probe's reply on every site would wait for it. Gathering until answered also delays a quick leader's frames a little, and that failed
`TestSumWithTimeToSpareDoesNotMakeUpForABlockerWhileMoreAreAboutToShow`. We left the test as it was, and chose the rule that does nothing while answers are quick.
It had only two runs, for lack of time. Its price is up to 10 ms on a busy process's frames wherever the link is merely long.

This shows more room on a slow machine. It does not prove that packets caused that failure.
