# A pause of a field machine broke a sound rate

## The problem

A meter rose by 9 a second, within its `max_rate` of 10. Its station's machine stood still for 2 s, so two reads that seemed close together were 18 apart.
The station called the rate broken. Since [that is now logged](../servers/logging-breaches.md), 6 of 12 queries were still refused after every process had restarted.
The same meter was marked broken when it was read each period. One clock alone had measured the time between two reads, against [the rule](one-stopped-clock.md).

## The options

Only the last was built. The others were argued.

| option | outcome |
| --- | --- |
| The server compares the new read with its last, which it ages by both clocks. | It has no last read after a restart or a long silence. A frame that was merely held up would excuse a real jump. |
| The station calls the read unknown until it can tell. | That hides a real jump, which is when the value matters most. |
| The station says nothing until it can tell. | A rate that really broke is trusted for another round trip. |
| **The station reports a doubt at once, and a verdict after the acknowledgement.** | The servers set the rate aside as soon as they did before, and log only the verdict. |

Every message of a server bears its clock, and an acknowledgement closes a round trip. `clock.Stops` counts a stop only when a message contradicts the earlier round trips, which no slow link can do.
That is the opposite lean from `clock.Witnesses`, because this stop is an excuse. A jump that needs more time than the proven stops give is a breach. So is a doubt whose process is replaced.

A periodic sensor stays in doubt for 10 s after it is excused. Its samples widen by a step for each sample, backwards too, and that must not reach across the stop.

## What the search found

`TestReadsAgeWhileTheirStationsClockStandsStill` now also demands that no rate is distrusted after stops that are longer than the round trip. Its meters move at exactly their rate, so they leave no slack.

| what was added to the proven length | seeds that failed |
| --- | --- |
| The width of the bounds on the server's clock, once | 8 of 300 |
| That width, for each stop | 3 of 1,000 |
| The latest round trip, for each stop | 0 of 3,000 |

A message from early in a stop narrows the bounds before any contradicts them. So the part that passes unproven can be a whole round trip, however narrow the bounds then are.

## What it costs

A real breach is logged one round trip later, and takes one more frame. A jump within a proven stop is excused by up to a round trip's worth of the rate too much.

## Left

- A stop that nothing proves still breaks the rate. It may be shorter than the round trip, or than the drift since the last frame, or the connection may end with it. Excusing those would also excuse rates that are really too low.
- A doubt is not logged. If the station and all servers are lost within that round trip, the jump is forgotten. No alarm has shown it by then. A reply could have, which is [now fixed](bug-jump-shown-before-it-was-logged.md).
