# Admitting by measured time

## The problem

A flooded server answered fewer as it was offered more. On two cores with 100,000 sensors, d92c87f0's counts fell from 4,130 a second to 947 at ten times the load, and its sums from 41 to 17.
Profiles of 4bac3aca showed three causes.

- **A refusal cost most of what an answer does.** At 40,000 new counts a second, 20% of the time went on resolving texts, each on a new goroutine whose stack had to grow. Another 11% went on recording
  the refusals, which resolved them again. A shed sum had its 48,000 sensors found: a quarter of all the time, at 400 a second.
- **Prices stood in for costs.** A new sum was charged 24 ms and took about 5. So the server refused with 1.4 of its 2 cores idle. A new count was charged 15 µs and took 500.
- **The only feedback came late.** A query that the engine had dropped was charged 300 µs afterwards, by which time a whole deadline's worth had queued behind it.

## The design

A query takes a place at a **gate** before its text is read, and keeps it until the engine has begun on it. The engine already tells of that, with its first fallback.
Each owner has a window of places, and each query that leaves moves it by `target / took - 1`, but by no more than 1. Over a whole window that is Little's law. The target is 50 ms.
The time includes the scheduler, the search for sensors and the engine's queue, so none of those needs a price. The excess waits at the gate, or is shed on arrival if it would not get in.

| option | why not |
| --- | --- |
| Keep the limiter, and scale its prices by the planner's stopwatch | The cost would have to come back from every partition and server. It would miss the frames that probes cause, and the capacity would still be a guess. Not built. |
| One count of slots for the server, as in CockroachDB | A crowd of 4,000 known queries must go in at once, to share rounds. 4,000 new sums are 20 s of work. So there is a window for each owner, and for new and known texts apart. Not built. |
| A target of a quarter of the deadline | Built first. It gives the flood 10% more counts. But the others wait behind its 250 ms in the engine's inputs: beside a flood of one question they got 45 to 84%, against 96 to 98% at 50 ms. |

A known query may now [wait longer for its round](a-gate-that-stays-shut.md).

Four rules came from failures.

1. **Waiting for the field is not waiting for a core.** A query with `sampled_after` is not begun for a second, on an idle server. So a place is given up once every loop of the server has rested since.
2. **A loop can rest on full cores.** Five loops on two cores each took short turns after long waits. The window opened to 100, and the simulated answers fell to 60 from 450.
   Now sixteen times the scheduler's latency counts against such a query, and so does a query that the engine gives back. With 8 the answers at ten times were 269, with 16 they were 340, and with 32, 364.
3. **A crowd is not a flood.** With a third of the cores stolen, the cold start of `trip` had 1,649 queries shed, and none without the gate. A window now shrinks at once only for a name that fills it.
   For many names, the slowness must have lasted 500 ms.
4. **The first window is what the others lose.** In the divided simulation they got 96 to 98% with a first window of 32 new questions, and 91 to 93% with 64. Of twelve floods of one question, three failed with 256 known ones, and one with 128.

A shed line of a stream is not parsed, beyond 50 a second. It takes about 2.5 µs, and its caller's others share its reply and its record. A shed query of any kind gets no lengthy search.

## Results

These are three alternating runs on 32 quiet cores, with the values and queries of `day`, on an undivided server of two cores. The levels are multiples of 4,130 counts and 297 sums. Cells give the flood's answers a second.

| | 0.5 | 1 | 2 | 5 | 10 |
| --- | --- | --- | --- | --- | --- |
| counts, d92c87f0 | 1,768 to 2,110 | 1,399 to 1,550 | 859 to 1,392 | 392 to 584 | 188 to 327 |
| counts, b801dad2 | 1,977 to 2,067 | 2,019 to 2,270 | 1,983 to 2,246 | 1,908 to 2,082 | 2,002 to 2,184 |
| sums, d92c87f0 | 24 | 17 to 19 | 17 | 15 to 18 | 15 to 16 |
| sums, b801dad2 | 148 | 292 to 297 | 288 to 296 | 292 to 295 | 288 to 295 |

Every level keeps 91% or more of its run's best. The others had 99.8% or more, against 97.2% at worst before, and none was late. d92c87f0 did not reach its earlier 4,130 on this machine, so the last level is twenty times the best rate.

The gate alone, with the unread refusals, was measured against its parent on the built-in grid. At 40,000 offered, counts went from 107 and 124 to 1,657 and 1,359, and sums at 4,000 from 15 and 17 to 297 and 296. I did not measure those two changes apart.
`trip` was valid in all six of those runs, and nothing was shed in the quiet ones. Rule 3 came from the third, and has been tried only in a test of the gate, not on stolen cores. Replays of `day` and `adhoc` printed the same as before, line for line.

**The roofline** is the engine's one core. At 40,000 counts it spent two thirds of that reading and a fifth applying frames, while refusing took an eighth of the other core. So the level is set by what a count costs, and no longer by the load.

In the simulation, 132 of 144 new seeds of overloads passed before [the divided site's queue](../planning/one-queue-for-a-divided-site.md) and rule 4's smaller window. After those, 141 of another 144 did.
One had late replies: the gate had queued 5,400 at a pace that it had measured before a long turn, and then had to refuse them one by one. It now counts the time since it last let one in, and that seed has none.
Two of those seeds still fail (2524 is one). They are floods of one question on a lone server, in which the others lose 3 or 4%. The window triples before the first replies show what they cost, since a query's place does not cover its reply.

## What was deleted, and what was not

The prices of a first plan and of wasted work are gone, and the stream's own judgement of its backlog moved into the desk, where the simulation runs it. Five copies of the rule of pacing became `clock.Pace`.

These still had prices, or judged for themselves. [The first two have gone since](no-fixed-price-for-a-query.md).

- `LineCost` and `RequestCost` keep two fifths of the cores from callers. They bind only above 20,000 requests a second on two cores.
- A search for sensors is paced by its counted steps, since a pattern must not be blamed for a stall. That is what now holds new sums to 297 a second on two cores, with half a core idle.
- Long replies and large tables are paced by their size.
- The turnstile holds back floods of `POST` before they are read.

## The two cases of late replies

**`late-in-a-cold-start`** had 5 to 17 late replies of 6,000, none by over 22 ms. The mean lag hid single stalls, so a caller with no interim refusal is now answered sooner after one. Four runs on a busy machine then had 9, 0, 2 and 1. On a quiet one it held in 13 runs of 24, and the worst reply took 247 ms. **So it is not mended.**
The refusal then leaves at 135 ms already. Leaving sooner would cost most 200 ms queries their answers after any stall, so I did not.

A wrong guess: one trace showed the field's writers on the core while no query's goroutine ran for 350 ms, so I made them give way between links. That changed nothing, and is undone.
The gap came only once I had made the caller keep every reply, and in the next trace the server was nearly idle during it. So it was most likely the caller's own.

**`late-in-a-flood` cannot hold on this hardware.** 3,000 callers that ask again at once are each late unless a request takes under 66 µs. One takes about 62, and the first on a connection over twice that.
Letting 16, 32 or 64 through the turnstile in a round gave 9,300, 13,000 and 15,000 replies a second, of which 21%, 17% and 35% were late. I left it at 16, since I did not measure what 32 does to other callers.
