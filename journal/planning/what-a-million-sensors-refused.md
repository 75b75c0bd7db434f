# Why a million sensors were refused or late

## The problem

[The first runs](partitions-on-real-processes.md) of a million sensors were never valid. The target was `bench --servers 5` on `day` at ten times its size and 30,000 queries a second,
on one machine of 32 cores, with a server killed, and valid three times in three. Replies were late in the first second, and 1 to 7% of queries were refused for no known reason.

Each run here, unless it is called a judging run, had temporary counters for every way in which a query can be refused, and for each loop's busy time. Those found in one run what guessing had not.

## The causes

| symptom | cause | change, and what it gained |
| --- | --- | --- |
| A warm site refused wide counts as `overloaded`. | The pacer took any round that was not answered for a cold one. One busy replica was enough for that. | With no pacer, the last 16 s of a run were all answered, where the run before it stayed at 95 to 99%. But the cold start took 11 s. Partitions now say whether they are cold. |
| Counts with 200 ms were `too_slow`, by the width of exactly one partition. | All the busiest feeders lie in partition 1. Its replicas worked 97, 85 and 69% of the time, and the first never got to its wide rounds. Once that lasted for 50 s. | Replicas tell their load, and each question moves to a near one at a difference of its own. The state has not come back. |
| The very first wide counts got `no_server`. | Hundreds of callers each looked up the same 480,000 sensors, taking turns, so none was done in time. This was found by reading. | They wait for the first, for up to half of their time. A split site also looks up each quantity when it takes on an inventory. |
| Interim refusals waited over 20 ms to be written. | They queued behind long refusals. | They go first. |
| A few replies were late at any moment of a cold start. | The machine was full. A trace showed the reader, the desk and the writer each waiting up to 37 ms for a core. | A server that is short of cores sends its interim refusals sooner, and opens only 50 wide rounds a second. With the second rule, no interim came within 30 ms of its deadline in two short runs. Without it, 24 and 16 did. |
| JSON between servers took an eighth of the busiest loop. | Most queries are relayed. | The usual fields are packed. |

Only the pacer and the limit on wide rounds were measured by themselves. The other changes went in by twos and threes, since a run takes a whole machine for two minutes.

## Wrong guesses

- **Pacing the first contacts.** A million are answered within two seconds, which looked like the overload. At 10,000 a second for each partition, queries made those probes themselves, and wide rounds stayed cold for longer.
  The machine was then full for 6 to 9 s, where it had been for 2 or 3. It was taken out.
- **Collections cause the late replies.** With the collector off, 5,379 were late in place of 19, presumably because fresh pages cost more than collecting.
- **Large steps get too much of a tick.** Holding them to 1.5 ms gave one of the best cold starts and one of the worst.
- **A replay at full size would separate logic from CPU.** It had printed nothing after 17 minutes, and was stopped.
- Cold rounds were cut from an eighth of a server's time to a twenty-fourth. The runs after that warmed up no sooner, and perhaps later, but their host was busier too.

## The runs

"Stolen" is the core-seconds for which the virtual machine waited for its host. No reply was wrong in any run.

| build | seed | stolen | result |
| --- | --- | --- | --- |
| as it was | 2 | 334 to 675 | Three collapses, which say nothing. |
| cold partitions, packing | 2 | 27, 12 | **Valid**; then 18 late and a worst class of 64%. |
| even load, one search, interims first | 2 | 3, 2 | **Valid twice.** |
| the same, killing the busiest server | 3 | 1 | None late, but a worst class of 98.6%. |
| with the planner's new order of work | 3 | 8 | A worst class of 99.4%, but a slower cold start and 4 late. At 40,000 queries a second: 98.5% and 118 late. |
| earlier interims | 4 | 73, 9, 23 | 9 late, 11 late, and **valid**. Each answered at least 99.996% after the warm-up. |
| few wide rounds when cores are short; a judging run | 915 | 181, 117, 154 | 7, 50 and 1,172 late. They answered 99.998%, 98.0% and 99.994%. |
| the same rules, on a later build; a judging run | 915 | 75, 9, 1 | **Valid three times in three.** They answered 99.996 to 99.999%, and the kill cost 10 to 32 refusals. The least time to spare was 4.5 to 7.9 ms. |

One of the valid runs also had two edits of one row, which took 0.38 s each. Its restarted server was ready after 2.7 s. After a blackout the servers were ready in 3.2 s,
94% of queries were answered in the eighth second, and 99% from the eleventh on. That is one run, and the last figure has no margin.

## The default

The servers now divide a site of over 300,000 sensors. A smaller one works on one core, and costs the field a few percent less there. Partitions have 100,000 sensors, which did best at a million.
Above 5,000,000 they grow, so that there are about 50; that limit is argued, and not measured. A large site of the last release is divided as its upgraded servers start, since the upgrade is a cold start anyway.

## Towards ten million

A lone server was given 5,000,000 sensors and no field. It held 4.4 GB, idled at half a core with 50 partitions, and changed one cell in 0.3 s. Three things grew with the whole site:

- Each server reserved 3 kB for every sensor of the site, which took 6 of the 14 s of that restart. It now reserves by its own share. At a million, its memory fell from 3.6 to 2.4 GB.
- Every follower sent the leader its `--inventory` every 5 s, for as long as the leader was reading its own. They now wait longer for a larger file. This was found by reading.
- Six or nine servers formed fixed threes, so two servers carried all of a third's loss. Each of nine now shares its partitions with six others. That has not been run on machines.

## What remains

- The servers, the field and the sender use 22 of the 32 cores once warm, and all of them in a cold start. So validity there depends on a quiet host.
- A busy partition has three cores at most, and two after a loss. Partitions are cut by size, and not by load.
- Splits are not paced, and a snapshot of the registry sends every slice.

## What the searches found

**Exact queries between centres.** Seeds 100000001507 and 100000003163 have centres 10 ms apart, and samples every 70 and 100 ms. A remote replica knew a station's clock to 64 ms:
25 through the gateway, 14 for time that its own clock may have lost, and 26 for the coordinator's instant. Dating a moved round from a recent beat takes up to 12 ms off the last, which cured seed 100000002920.
But the boundaries of 3163 leave no gap over 40 ms, so no such cut can cure the kind, and the exam was wrong to demand it. It now allows a `too_slow` refusal only where the true boundaries leave no gap of five round trips,
and the same trial must then pass with its centres side by side. The exam also demands that such a refusal is tight. It is not always, since a round looks for a clear instant until it has no time to probe.

**A station left behind, again.** In seed 100000002053 a station that had moved never reached its new partition. Its old one counted a process's stations aloud only under a narrow condition.
Every partition of a split site now does so every 2 s, with orders that it sends anyway.

**The check of a reply's basis** passed omitted sensors while any partition was absent. It now resolves the question itself, and compares each partition's sensors. A planted bug shows that.
