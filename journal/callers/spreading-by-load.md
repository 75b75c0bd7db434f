# Callers spread by load, and cover a home that stalls

## The problem

[On 500 machines](../checking/the-last-runs-on-real-machines.md), sums of 200 ms failed when 5% of the sensors turned slow while all five servers were being robbed.
`internal/lab/sim/onset` plays that in virtual time. At e5d2cb5c three seeds had 103, 128 and 309 bad refusals, and none was valid. With free work the worst had 48, which we took as the floor for anything that only moves work about.

We logged each bad refusal's tries beside the servers' stops. Two causes showed.

- **The callers gathered.** The client [left every server that stuttered](servers-that-stutter.md), so one or two engines were 80 to 100% busy and the rest 25%.
- **A late stop could not be hedged.** A query waits up to 140 ms for a vouch. If its home stops at 130 ms, the second try leaves at 154 ms, and that server must first hear two of the three worst servers.

## What we built

The rules are in `internal/model/stutter`. The Go client, and so `bracket proxy`, and the simulated caller all call them. The Python client has no rule for stutters, and gives a question the same home as before.

- **A stream's health check tells the engine's load.** While any server stutters, a question leaves a home that is over 40% busy, by the rule that the relay between partitions already had. Each question moves at a difference of its own, which is the same in every caller.
  Deadlines of 400 ms or more may go to any server, and count a stuttering one's load as half. Shorter ones go to a stuttering server only from a full one.
- **A short query is covered.** If its home has been stopped for over 3% of the last 8 s, it also goes to the next steadiest server at 35% of its deadline. A crowd looks like stalls too, so a server gets fewer covers from 85% load, and none at 100%.
- **Servers that all stall are ranked by their share of stopped time.** The worst lag could not tell them apart. On real processes that lost 8, 12, 30, 50 and 57%, it read 11, 12, 12, 14 and 17 ms, and the share 10, 12, 27, 35 and 40%.
- **A query ends with the tightest refusal of any of its servers.** On a divided site, the last to reply had often lost a partition, and gave little more than the limits.

While no server stutters or stalls, nothing changes, and a question has one home. An older server tells no load, so it gets no cover and no question moves to it or from it by load. An older client ignores the figure.

## What each gains

Cells are bad refusals in the simulated onset, with the engine's first savings in all of them. A star marks a run that was not valid.

| | seed 23 | 25 | 26 | 27 | sum |
| --- | --- | --- | --- | --- | --- |
| The new ranking alone | 93* | 18 | 13 | 60 | 184 |
| With covers and patience, but not load | 96* | 29 | 18 | 37 | 180 |
| With load and patience, but no covers | 55 | 14 | 7 | 16 | 92 |
| With all three, on a slightly older build | 49 | 17 | 8 | 14 | 88 |
| **With load and covers** | 26 | 5 | 8 | 12 | 51 |

So load is the main gain. Covers help only once there is room for them, and four seeds barely show that. It was clear before servers [sent their refusal so far early](../servers/where-the-engines-time-goes-at-an-onset.md): at a third of the price of work, seeds 21 and 23 went from 49 and 62 to 18 and 27, with long deadlines left on all five servers too.
Ten unseen seeds, with everybody's changes, were all valid, with 3 to 39 bad refusals. So second tries that reuse an earlier barrier, which touch promises 3 and 4, were not built.

**What it costs.** The onset's first second costs about 64,000 in the field against 58,000, probably since engines that have time send the probes that full ones dropped. Later seconds cost the same. While every server stalls, ten queries make about seven further tries, against four before.
In a model with twelve independent callers, no engine passed 80%. A question had up to 1.2 homes, and moved up to 0.5 times a second. It moved twice as often if a server's peak load was forgotten at once.

## Real processes gain less

We played the same thefts with `onehost.sh`, on two cores a server. The new build still had patience, and did not yet take the tightest refusal. The machine's own host also took time, so each build has a column for that.

| draw | e5d2cb5c | its vCPUs waited, s | new, without load and covers | new | its vCPUs waited, s |
| --- | --- | --- | --- | --- | --- |
| 1 | over 20,000 | 858 | 258 | 186 | 2 |
| 2 | 551, 640 | 121 | 377 | 622 | 314 |
| 3 | 514, 466 | 38 | 1,936 | 2,054 | 86 |

None was valid, and only the first draw of the new build had a quiet machine. So **real processes have shown the callers' gain once, and not under a second layer of thefts.** We did not find why they refuse so much more than the simulation. Two cores against its eight may be part of it.
It is not that the real client takes longer to find a stuttering server silent, 50 to 100 ms against 30. With that in the simulation, two seeds had 20 and 10 bad refusals, against 16 and 16.
On twenty real machines the brief's test was valid with these rules, with 42 bad refusals.

## Covers on a divided site

Five million sensors on nine robbed servers answered 94.2% of queries, against 96.3% in an earlier run on other machines. The typical sum of 200 ms had spent 23 ms before the try that answered it, so a large part of them were being covered.
**We guessed wrongly that this was the cause,** and had a divided site turn covers off (0b235453). But the same machines with no covers answered 94.0%, with the same use of CPU, so we undid that. Covers have shown neither a gain nor a loss at that size.
On the undivided onset, the finished build has 16, 16, 13 and 10 bad refusals on seeds 21, 22, 23 and 28. Without covers it has 23, 27, 52 and 31.

## What failed

| option | bad refusals |
| --- | --- |
| Keep three homes whatever their load, with patience, at a third of the price of work | 74 and 91, against 49 and 62 |
| Covers on the two steadiest, with nothing moved off them | 107, 16, 138 and 70. With long deadlines moved off, 50, 24, 32 and 39. |
| Count a stuttering server's load in full | 11, 13, 66* and 2, against 8, 8, 49 and 6 |
| Patience: a long deadline sits out 100 ms of silence (70a35cdc) | The table above. It helped while engines were full, 84 and 232 against 103 and 309, and not once they had room. |
| A coordinator prefers a partition's steadiest replica (fc30970f) | Nine servers and eight partitions: 69 and 54, against 77 and 38. Five and six: 148, 105 and 85, against 54, 61 and 73. |

A partition's queries fail when most of its replicas are stopped, whichever is asked. We did not trace why the last option was worse.

**Wrong guesses.** We first judged stalls from the routine checks alone. Ten a second meet so few stops that a server which lost 8% seemed steady for 14 s.
And the first run on real processes was valid with one bad refusal, because the script stopped each server's parent and not the server. The client's own figures showed no stop at all.
