# A quiet caller waited 2 s behind a flood on its token

**Found by** the check of the record. Beside 3,000 connections that flooded a server on one core, a caller that asked 10 times a second had about one query in seven held for 2 s.
It took a flood and a caller with no names, or a flood under three names. The turnstile had brought this in.

**Cause.** All unnamed callers shared one line, and a token's line was first come, first served. A line that is always full sets some of its requests aside, whoever sent them.

**Fix.** A line now has lanes, which it serves in turn, and passes no more than before. A request's lane depends on whether its name has many requests waiting, and on its connection's mean pause
between requests, by powers of two. A flood's connections are much alike, so they fill a few lanes, and the others are empty.

| the quiet caller, beside a flood on its token | late before | after |
| --- | --- | --- |
| no names | 4 of 35, by 1.9 s | 0 of 374 |
| the same, with a new connection each time, or in bursts of four | not run | 0 of 225 |
| a name, beside three | 2 of 69, by 1.9 s | 0 of 323 |
| a name and no pauses, beside thirty | not run | 0 of 503 |

**Test.** `TestAQuietCallerDoesNotQueueBehindItsTokensFlood`.

**Cost.** None was seen: the flood had about 29,500 replies in 4 s before and after.

**Wrong turns.** A line for each unnamed connection, as the report suggested, would only move the flood to the token's line, where it holds up named callers too.
Nor does a fair share help: each of the flood's connections asks 2.5 times a second, which is less than the quiet caller.
We first had one lane for connections that pause at all. That passed its test and failed on real processes, where a pool leaves a sixth of a flood's connections idle for 30 to 500 ms at a time.

**Left.** A connection with the flood's token, name and pace is one of the flood's, for all that a server can see.
