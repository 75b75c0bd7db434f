# Shortening the manual

The manual had over 100,000 words, and the aim is about 45,000. The pages on internals recited timers and special cases that only someone
changing one package needs. They also drifted: the architecture said that evidence is never written to disk, and later that breaches are.

## What was done

Each page now keeps its outline, its limits and what a user must do. The exact rules moved, mostly word for word, to a `doc.go` in the package
that has their code. Deleting them was the other option, but many give a reason that the code does not.

| pages | words before | words after |
| --- | --- | --- |
| The seven on internals | 17,583 | 8,986 |
| The six on protocols | 11,967 | 10,802 |

The architecture's table of which engine package may import which was dropped, since `internal/testkit/layers` states and enforces it.

## What it did not gain

The protocols' pages were expected to shrink as much as the others, and did not. Nearly all of each is a guide that a test runs, a table of options,
or a table of symptoms and remedies. The OPC UA page had nothing to move. The rest of the aim must come from other pages, of which the generated
list of commands is the largest, at nearly 10,000 words.

## The task pages

These were rewritten after [doing their jobs as a new user](../checking/a-new-user-in-production.md).

| pages | words before | words after |
| --- | --- | --- |
| The 31 tasks | 16,350 | 10,800 |
| The generated list of commands, which now describes each flag once | 10,604 | 6,650 |
| Alerts, the console, standing questions, security and the tutorial | 8,057 | 5,600 |

Most of the gain came from four things: output that only repeats what the user is about to see, tables of messages that already give their own remedy, the same opening on every page, and rules that were stated in two places.
That is a third, and not a half. What remains is steps, limits and their reasons, and a sixth of it is commands, many of which tests run.
