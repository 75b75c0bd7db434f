# One sensor's short heartbeat blinded its topic

The check of the connectors' fixes found that one sensor's short heartbeat blinded the others of a retained topic.
A reader also saw that a bridge's second copy was believed if it differed from the first.

The cause was one flag for the whole topic. The shortest heartbeat set it, and one change was then taken as proof of a slow publisher.

Each sensor now judges silences by its own heartbeat, and by the last four (`mqtt/pace.go`). Only those that did not expect a message wait for the second subscription.
The tests are in `mqtt/topic_test.go`, and fail on the old code.

## A wrong guess

Our first version also believed a repeated payload after three even silences, so that a steady topic that is slower than its heartbeat was answered.
That added a wrong answer. A bridge that keeps failing reconnects on a timer, and sends a dead meter's value at just such intervals.
The sound topic has a remedy, which is the heartbeat that the manual asks for. So we took that rule out, and the test has a row for the dead meter.

## Cost

A retained, unstamped topic that is slower than its heartbeat loses its first two messages, where it lost one. It also loses a change that follows a longer silence than any of the last four.
Its repeats are still not used, and the log says what to change.

## What remains

A bridge that has another payload at its third reconnection in a row, with no live message between, passes for a slow publisher. That used to take two.
A live message that comes within about half a second of a doubted one counts as retained, for all the sensors of its topic.
The simulation has no bridge for plain topics.
