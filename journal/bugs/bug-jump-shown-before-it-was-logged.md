# A jump was shown before its broken rate was logged

## The problem

A meter with a `max_rate` of 1 jumped from 10 to 50, and a reply said 50. Its station and every server then stopped.
Once they were back, it jumped to 90 while its station was away, and the answer was [48, 52].

[The first design](../servers/logging-breaches.md) held back only the alarm, since distrusting a rate only widens. That missed that the value itself shows the breach.
Its search could not notice, because it held the servers to a broken rate only from the alarm on.
The known issue blamed the round trip in which a station [judges a jump](a-pause-breaks-a-rate.md). That was only part of it: sensors that need no verdict failed too, and a full disk kept the gap open for as long as it lasted.

## The rule

From the first word of a jump, the sensor stands at its limits and its push is not acknowledged. That ends when the log has the broken rate, or the station excuses the jump.
The ledger, its announcement and the held acknowledgement are those of readings outside the limits. The value is withheld in the one function that records evidence, so the rule covers reports, rows, vouches, reads on demand and copies.
A frame's own acknowledgement still leaves at once, since it is cumulative and the verdict needs it.

Only the last option was built. The others were argued.

| option | outcome |
| --- | --- |
| Log every doubt as a broken rate. | Each pause of a field machine would break sound rates again. |
| Log the doubt, and later its excuse. | It saves a round trip once for each wrong rate, but needs a new stored form, and two commits for each pause. |
| The station syncs its disk before it speaks. | That does not help while the station is away. |
| Drop the value, and read again after the commit. | A station takes that probe for a duplicate for 400 ms, and the query that found the jump is refused. |
| **Keep the values aside, and have rounds wait for them.** | Nothing is read twice, and the query that found the jump is answered. |

A periodic sensor's doubt lasts 10 s beyond its excuse. Withholding for that long would refuse where nothing is in doubt, so frames now tell the excuse.

## The neighbouring forms

- **The station restarts before any server has heard.** It now keeps the jump in the file that has its readings outside the limits, until the rate, period or source is edited.
- **The station begins a sensor afresh,** after an edit of its limits or a new generation. That used to drop a doubt. It is now carried over, and so is the last read on demand.
- **A read fails just at the jump.** Only neighbouring samples were compared. A station now compares any two good ones, since the driver keeps them within a step for each sample between. Simulated periodic sensors still compare only neighbours.

## The search

`TestJumpThatWasShownIsNeverForgotten` stops the station, and mostly all servers, as soon as a reply shows a jump, or earlier. It adds bad links, full disks and a fault of one server.
Its sensors are periodic, on demand, or read by their station, and its stations have no disks. The old rule failed on 160 of 300 seeds.
The new one passed 2,000.
Real meters that are read on demand exist only in the node's tests, so `TestJumpOfALiveMeterIsLoggedBeforeItIsShown` covers those. The old rule failed all its 60 seeds.

My first search did not reach the very case in the known issue. A planted bug that showed a jump before its verdict passed, because a simulated device that its station reads
also checked its own rate, and so needed no verdict. It now leaves that to the station, as a real one does.

## What it costs

`TestJumpOnAHealthySiteIsAnswered` asks for the exact value every 10 ms around a jump. These are the replies that left the sensor at its limits, of 7,500 around 60 jumps, in simulation on calm links.

| deadline | before | now |
| --- | --- | --- |
| 50 ms | 5 | 25 |
| 200 ms | 0 | 0 |
| 1,000 ms | 0 | 0 |

Later jumps of the same sensor cost nothing. While most disks are full, a query that needs the sensor waits, and is then refused.
A pause that no clock proves can now also break a sound rate when a read failed during it.

## What is left

- If no reply showed a jump, and every machine that saw it stops before any has written it, the disks and replies are those of a run in which it was never read. No system could recall it.
- Nobody compares the last value of one station process with the first of the next. A server that stayed up could, so this is not impossible. It would need the time between them by two clocks, and a mistake marks a sound rate for good. I did not build it.

In both cases no alarm has called the rate broken, and replies rest on the first promise's assumption that declared rates hold.
