# A gate that stays shut

## The problem

On four quiet cores d92c87f0 answered 99.99% of 60,000 recurring queries a second, and dd59ceee 58%. **This is only partly explained, and not mended.**
The runs below are of `utility` with `pinned.sh`, on cores that other work shared. They show large differences only.

It is not more work for each query. At 25,000 a second the two servers used 1.34 and 1.32 cores, and at 30,000 they used 1.93 and 1.90.

## Two states at one load

[The gate](admitting-by-measured-time.md) printed its state each second. Both rows are from one run, at 50,000 a second from some hundreds of names at one address.

| | window | inside | shed a second | ms inside, for deadlines of 200, 500, and 1,000 or more |
| --- | --- | --- | --- | --- |
| keeping up | 128 | 900 | 0 | 12, 12, 13 |
| behind | 64, its least | 1,900 | 14,000 | 38, 80, 80 |

A cold start or a stall brings the second state, and it lasted for 3 to over 30 s. A planner that is behind lets long deadlines wait, on purpose. The gate counts that against its target of 50 ms, and so stays at its least.
That is about 2,000 places for many names, or 35,000 queries a second at those times.

## What was mended

The engine's goroutine lets the next query in. For each, it turned over the whole list of names to find one with room, and that took 18 to 28% of its time in four profiles.
The list is now a ring, and the order of entry is the same. Letting one in among 400 names takes 0.7 µs, and took 9 (`BenchmarkLeaveAmongManyNames`). The share is now 8 or 9%, most of it for starting a goroutine.
**The gain in answers is lost in the noise.**

## What was tried

Each cell is one run's share of answers in the first 30 s at 50,000 a second, with the cold start.

| build | answered, % |
| --- | --- |
| d92c87f0 | 97, 84, 94, 98, 96 |
| Before the ring | 83, 40, 41, 37, 59, 64 |
| With the ring | 41, 44, 49, 84 |
| Before the ring, and long deadlines may take two fifths of their time while short ones are prompt | 57 |
| Before the ring, and many names may hold 256 windows, not 32 | 8, 20 |
| With the ring, and no rules for a crowd | 63 |
| No gate for known questions | 31, 47 |
| Neither that gate nor those rules | 42 |

So our first guess, that the gate refuses what the engine could answer, was wrong as it stood: every wider gate did no better. Nor are the rules for a crowd the cause.
With no gate, a fifth or more of the planner's goroutine went on `screen`. In d92c87f0, which kept up, it was not among the 45 dearest functions.

**Next to try:** find why a backlog costs this planner so much, starting with `screen`, and bisect on quiet cores with no gate. d92c87f0 also charged 300 µs for each wasted query, which may be what got it out of its cold start.
We did not measure the client's second tries.

## Why no test saw it

In the simulation each name is its own owner, so no entrance ever has many names. A trial with one owner did show a window at its least, and 82% answered at 50,000 a second. Both wider gates were worse there too, with 75% and 61%.
