# Bug 34: a query was refused at once when its probe was held back

**Found by** a developer's replay of the story `trip` (`-seed 6113`, full size, one server).

**How it showed.** One `min` with a deadline of 200 ms was refused after 5 ms, with no sensor blocking it. The run was valid. 8a76d5be has the same code, but drew other delays and had no such refusal.

**Cause.** Four sensors had probes in flight that did not cover the round's sample. A field process that owes over 512 replies gets no second probe for a sensor, so the round's own were dropped.
The round took a plan that sent nothing for one that could do no more, although the replies were due within milliseconds.

**Fix.** A small plan that sent nothing is made again, as long as one of its probes is held back behind a reply that is not yet overdue. Such a refusal can now come about one round trip and 50 ms later.

**Tests.** `TestProbeThatIsHeldBackFollowsTheReplyToTheLast` fails without the fix, and the replay has no bad refusal with it. `TestProbeThatIsHeldBackBehindAnOverdueReplyIsGivenUp` bounds the wait.

**Left.** A plan of over 320 probes, or one behind an overdue reply, is still given up, since planning those again would add to an overload.

## What the replays did not show

Real runs of `trip` and of `tail --plain`, both with seed 6113, had 142 and 71 bad refusals. In replay, where work takes no time, both were valid before this fix:

| bad refusals | 8a76d5be | before this fix |
| --- | --- | --- |
| `tail --plain`, one server | 0 | 0 |
| `tail --plain`, three servers | 1 | 1, the same one, not traced |
| `trip`, one server | 0 | 1 |
| `trip`, three servers | not run | 0 |

So the real runs were probably [short of CPU](../checking/a-generator-trips.md). They were not repeated, since the machine was too busy. A field that is behind holds back more probes, so this fix may help there.
