# What new seeds found after the last fixes

Each simulation had passed its own first few hundred seeds. We ran all of them on seeds that nobody had used, and traced every failure.
We expected trouble in the partitioned sites, which are the newest. They were clean. The trouble was in the feeding simulation, of which `make test` runs only 150 seeds.

## The first runs

A seed of the field's simulation takes about 1.2 s of one core. A seed of all the feeding searches takes about 1 s.

| commit | search | first seed | seeds | failed |
| --- | --- | --- | --- | --- |
| 24b6152d | partitioned sites, in 14 families | 21,000,000 | 2,100 | 0 |
| 24b6152d | partitioned breaches, and generations | 21,000,000 | 500, and 150 | 0 |
| 24b6152d with the replica's fix below | all families of the field's simulation | 22,000,000, 22,010,000 and 22,020,000 | 12,840 | 0 |
| 24b6152d | the feeding searches | 21,000,000 | over 3,000 each, until we stopped them | 36 |
| 24b6152d | standing decisions, with five scripted changes of members | 21,000,000 | 5,000 | 9 |

The third row counts only the families that finished within a time limit. Those that were cut short had shown no failure either.

## Three wrong answers

**A linked sample that began just as its station's clock stopped (seed 21003688).** A sensor at 120 was said to be between 132 and 152.
A device goes on sampling while its station's clock stands still, so servers set aside every sample that began before the frame which shows the stop.
Here the clock stood exactly on a boundary, so that sample began at the frame's own reading, and counted. The rule now includes that reading, and the 0.1 ms by which the link rounds it.

One seed in 5,000 is too rare to guard a rule. A new search stops the clock up to 10 ms before a sample, and has the network deliver the datagrams just after the stop. The old rule fails 4 of its first 300 seeds.

**The server found a stop before the station did (seed 21001696 of that new search).** We had argued that this could not happen, since a frame shows a stop only by echoing a message that the station has heard.
But a lone server's requests for the time were echoed without being compared with the station's clock. A sample from the stop came between the two discoveries, and a reply gave it an age of 88 ms when it was 500 ms old.
The station now compares every message.

**An old Sparkplug birth came again (seed 21000728).** The station held its values back, but took its place in the sequence. The node's next message happened to have the number 1, so it vouched for the old values.
A unit test showed that it was read by the old aliases too, so one metric could get another's value.

- **Refuse every birth with old timestamps.** A birth may give each metric's last change, so a quiet device would never be read again.
- **Refuse a birth that is older than the last birth.** That misses a repeat of the last one after 256 messages.
- **Refuse a birth that gives a metric an earlier timestamp, and also another value or alias.** This was chosen. The station then asks for a new birth. It proved wrong in both directions, and [was replaced](../field/a-birth-or-its-copy.md).

A station that has seen no earlier life has nothing to compare with. Seed 21004233 loses the true birth, gets a repeat of one from before it subscribed, and then message 1. That is a loss which leaves no gap, and the manual states that assumption.

## Rates

**A jump went unnoticed (11 seeds).** The station allowed a fed value a whole heartbeat for each missing sample. With a heartbeat of 8 s and a period of 200 ms, a silence of 3 s hid a jump of 500 where the rate allows 15.
Servers widen by as much, so no reply was wrong then, but the false rate stayed trusted. The station now allows the heartbeat once. A linked device is told only one step, so it still allows it for each sample.

**A move broke a sound rate (5 seeds).** A jump that was still in doubt when its sensor moved counted as proven. The next station now takes over the doubt, and gives the verdict.

**A restart still breaks one.** If the process restarts in the round trip between a doubt and its verdict, nothing is left that could excuse the jump. This was a known issue, and it is nearly all that these searches still find.
Servers could give the verdict if a frame told the size of the jump, which would change the field link. We left those seeds failing, and did not add an excuse.

## Three faults of the feeding simulation itself

- Every restart of its server claimed to found a new site, where an old value may count. Three seeds so showed a value going back. A real restart begins later in the log, and now the simulated one does too.
- A publisher's silence could outlast the healing, which failed four seeds. It now ends with the other faults.
- A restart of the server could come after the healing, which failed one. The final questions now wait for it.

## A server that is added after a removal

Both servers were unready for 2 s in half of all tries. A new server starts from the list with which its generation began. Beside that list, its own addition looked like a removal, which is never put off.
It told the other server of the new list, whose majority needed the newcomer before that had copied anything. No barrier could pass, so no copy could be made, until the site renewed.
Now only a server that has caught up begins a list. The case then held in 12 tries of 12.

We first wrote the test as a scenario of the field's simulation, and it passed 20 seeds on the old code. The test that fails is on the replicas alone, where the new server can be made a voter before it hears any beat.

## A barrier passed with an old inventory

To check that change, we took 3,000 walks of the model of replication, where `make test` takes 300. Walk 2267 failed among three servers whose list never changes.

A server puts off its own vote for a new inventory by up to 400 ms while a peer has yet to build it, but it uses the inventory once the others are a majority.
A restarted server so joined with the new inventory and no vote for it, although its earlier start's vote had been needed. A third server then passed a barrier with the old one.
A server now votes at once for any version that is agreed. We have not seen this outside the model, where a restart and a copy take no time.

## Standing decisions during quick changes of members

Nothing is asked from a change until a majority has been briefed, and the scripted changes leave a result about 2.3 s to live. A trace showed three needless waits.

| change | failures in 5,000 seeds |
| --- | --- |
| none | 9 |
| A briefing does not begin again when its receiver meets a third server, and a removed server loses its questions at once. | 4 |
| A server also waits for others' results only if it may have missed some. | 1 |

We tuned on those seeds, so the last runs below are the ones to judge by. Seeds 502176, 800496 and 801741 now pass, and 704554 had already ceased to fail.

Two causes remain. In seed 21001829 two servers ask at once, and each result gets two votes of four. And in seed 801741 a run was cut by 2 s, just as a cut link gave up its old posts during a briefing.
Such a post may be new if its sender's clock stood still, so the cut is the safe reading. That seed passes only because its timing has moved.

## The last runs

| commit | search | first seed | seeds | failed |
| --- | --- | --- | --- | --- |
| a61f06aa | partitioned sites, in 14 families | 24,000,000 | 2,100 | 0 |
| a61f06aa | the other families of the field's simulation | 24,000,000 | 3,990 | 1 |
| 164083b7 | all families of the field's simulation | 25,000,000 | 5,241 | 2 |
| a61f06aa | the eight feeding searches | 24,000,000 | 5,000 each | 16 |
| the scheduler of 4706a64f | the nine searches of standing decisions | 24,000,000 | 5,000 each | 0 |
| the replica of 7d6e4ac1 | the four walks of the model of replication | 0 | 10,000 each | 0 |

The field's simulation judged 2.7 million replies in those runs, and none was wrong. Its three failures are true refusals by a healed site between distant centres.
They fail only because [that search now keeps its distance](a-check-of-loosened-tests.md), and each passes without it. We left them failing.

- In seed 130024000023, an on-demand sensor had last read outside its limits. The read came one sample after the query's instant, and the query was refused with 1.7 s left. We did not find why the rate did not bound the sample before.
- Seeds 30025000022 and 30025000068 refuse sums within 0.01 on a site of one partition. They look like the known issue of exact queries between centres, and were not traced.

The feeding searches failed in three ways.

- In 14 seeds a sound rate was broken 26 ms after the process restarted, as described above. Seed 24000753 of `KeepTheirOrder` is one.
- In seed 24003438 a read on demand was lost after one that had taken nearly 4 s, and had not been made again when the answer was demanded. That is the known issue of refusals after a slow read.
- In seed 24003409 the first Sparkplug birth that a new site heard was a repeat of an old one. Its value was sampled with its true age, although data messages had shown that it was replaced. It passes at 164083b7, after further work on births. We did not check whether that is the cause.
