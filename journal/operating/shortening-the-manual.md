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

## Merging each task with its topic

The tasks had been written beside the topic pages, so a rule stood once in the steps and once in the reference. Alarms were spread over four pages, and refusals over four.
We first moved the sections together, and then rewrote each merged page. The 55 pages for callers and operators became 34, and went from 37,900 words to 27,300, counted by `wc -w`.

| what went | where a user finds it now |
| --- | --- |
| The tables of HTTP paths and fields | The OpenAPI file, which now lists every error code too. The page keeps those on which a program would act. |
| The tables of metrics | Each metric's line of help. The page says how to combine the servers' series, which the help cannot. |
| What each alert means | The alert's own summary. The page says only what to do. |
| The clients' methods, and seven of their thirteen rules for a failing server | `go doc`, Python's `help`, and the comments of the code that has each rule. A caller can act on none of those seven. |
| The tests of the five promises | The audit's list, which had those of all the others. |

The aim for these pages was 25,000. What remains beyond it is the promises and their assumptions, the tables of limits, and the guides whose commands tests run.
Moving the assumptions to the protocols' pages would have met the number, but saved nobody a word, and an operator could no longer read them all in one place.

A second reader then compared the two manuals, and mended about forty places. The losses that mattered were conditions, since a condition looks like padding to whoever knows the rule.
One page told an operator to remove a blind alarm and add it again, and had lost "if you know that it is off". Another had lost that a device's `max_rate` must cover one step of its whole numbers.
