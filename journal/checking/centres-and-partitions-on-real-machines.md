# Centres and partitions on real machines

Each question here was written down before machines were borrowed for it.

## Is the loss of a centre valid on a real network?

`bench` plays distance and loss with relays on loopback. That leaves out TLS, the packets of 1,200 links, separate clocks, and what TCP does when packets vanish.
The released build failed this on 19 machines, with 9 late replies and 1,419 extra refusals. The smallest like cluster is 20 machines:
five servers of four cores in centres of 2, 2 and 1, two senders, and 13 field hosts with 1,201 field processes.

All runs used `day` at a seed that nothing was tuned on, with 10 ms between centres and `--near`. Every packet to and from the first centre's two servers was dropped for 15 s.
The machines were virtual, with tunnels between them that use their own cores. Their hosts took 1 to 19% of their time. NTP held each clock to 3 ms before the delay was added, and to 6 ms with it.

| run | caller | result |
| --- | --- | --- |
| 1 | library | **Not valid.** Nothing was wrong or late, and the cut had 36 refusals. But the centre's *return* had 2,950, over 7 s. The worst class was 78%. Cost 9,649, and 661 kB/s. |
| 2 | plain, centres in turn | **Not valid.** The cut had about 170 refusals. The return had 613 in one second, and nearly all of the 452 late replies. The cold start had 10 late. Cost 11,064. |
| 3 | library | **Not valid, by one reply.** A query sent at the instant of the cut heard from no server. There were 19 extra refusals, and the worst class was 99.84%. Cost 8,421, and 462 kB/s. |
| 4 | plain, centres in turn | **Valid,** with 1.8 ms to spare. There were 18 extra refusals, and the worst class was 99.87%. Cost 10,869, and 531 kB/s. |
| 5 | library, asking a far server sooner | **Valid,** with 6.9 ms to spare. There were 48 extra refusals, and the worst class was 99.63%. Cost 7,844, and 429 kB/s. |

Runs 3 and 4 had [the fixes for a return](../servers/losing-a-centre.md) and terse links. They were also on new machines, with eight cores for each server and sender, so they do not show what the fixes gain alone.
Run 5 was of 4a7535d1, which also had the later work on field cost and scheduling. Its senders had four cores.
The judge allowed 5 ms between clocks in all five, which is less than NTP could prove.

**Wrong guess.** All our work had gone into the loss. The relays had shown no trouble at the return.

## What stops five million sensors on nine servers?

A million sensors and their simulated field already fill a machine of 32 cores. The smallest cluster for five million has nine servers of eight cores,
four senders for 30,000 queries a second, and 24 field hosts of three cores.

One run was made, of 80 s of the built-in grid, in 25 partitions and under TLS. A server lost its power at 60 s, and was started again 6 s later.

**It was not valid.** No reply of 2,397,258 was wrong, and 96.7% were answered after the warm-up. But 1,255 got no reply from any server, and the worst class, sums with 200 ms, was 86% good.
The first import took 57 s. The field cost 184,000 a second, of which two thirds were vouches.

- The servers were 55 to 85% busy, and the host of one took up to 43% of its time. Refusals were most frequent while that lasted, and fell to about 0.4% afterwards.
- The loss of power cost about 500 refusals in its first four seconds. Some 35,000 followed in the 16 s around and after the restart. We did not trace them.
- Placement made three fixed groups of three servers. So two servers took all of the lost one's work, and served all its copies.

## Do the brief's faults hold on 100 machines?

No run has parted field machines from a real network, and one machine cannot show what their links do when they return.
This is also the rehearsal for 1,000 machines: five servers and two senders of eight cores, and 93 field hosts of one core, with 930 field processes.

One run of `day` was made, from a cold start, through the library. It had 5% of stations at 800 ms for 12 s, five field machines parted from the servers, a server's loss of power, and a blackout of 4 s.

**It cannot be called valid, because we did not measure when the parting ended.** The command that ended it took from 64.7 to 67.8 s, and all five machines were heard again in second 67.
Judged with the earlier end, it has 690 bad refusals, and a worst class of 92.7%. Judged with the later, it has 5 and 99.92%, but 517 replies count as `dropped`, for using sensors that were supposed to be cut off.
A station tries to connect at least every 1.5 s, so the true end was probably near 67 s. We did not look for a time that passes. The next run must log a ping from each parted machine.

Nothing was wrong or late. The loss of power had no refusal, and refusals ended 6 s after the servers were started again.
Calm seconds carried 210 to 260 kB. The handshakes after the blackout took 22 MB, which is a third of all the bytes after the warm-up. The same probably explains the bytes of runs 3 and 4 above.

## Are the brief's faults valid on 100 machines, and then on 1,000?

The run on 100 is repeated, with the parting measured. Only if it is valid do we borrow 1,000, which the brief names: each link then has a machine and a clock of its own.

The rule for the parting is fixed here, before either run. Each parted machine tries a connection to every server about 15 times a second, and logs each change.
Its stations count as cut off for exactly as long as it reached no server.

Both use 180 s of `day` at seed 8841, through the library, with five servers of eight cores and two senders of four. The faults come in turn:
5% of stations at 800 ms for 12 s, one server's loss of power for 6 s, every server's for 5 s, and 5% of the field machines parted for 15 s.
The tunnels between the virtual machines forget an idle peer, so each machine sent every server one datagram in 10 s.

**On 100 machines the run was valid** (24b6152d). None of 539,257 replies broke a promise, with 5.9 ms to spare. There were 28 bad refusals, and the worst class was 99.85% good.
The field cost 10,460 a second and carried 480 kB/s. The loss of one server had no refusal. NTP held the clocks to 1.8 ms, and one server's host took up to 35% of its time.

**On 1,000 machines no run was valid.** They were five servers and two senders of eight cores, and 993 field machines of one core. NTP held the clocks to 3.2 ms. No reply was wrong, stale, backwards or dropped in any run.

| run | build | faults that fell within it | late of 539,257 | bad refusals; worst class | cost; kB/s |
| --- | --- | --- | --- | --- | --- |
| 1 | facb32d9 | All four. The parting lasted from 132 s to the end. | 1, sent at 2 ms | 7; 99.92% | 10,700; 470 |
| 2 | 305afe6a | None. We abandoned it, since copying the build took until after its start. | not judged | | |
| 3 | 305afe6a | The slow stations, and a parting of 38 s with its return. The losses of power came after the end. | 1, sent at 51 ms | 14; 99.85% | 9,545; 265 |
| 4 | 305afe6a | All four. One field machine had been lost before it, and another was lost at about 162 s. | 27, between 23 and 29 s | 7,560; 24% | 10,706; 443 |

- **Runs 1 and 3 each failed by one query in the first 60 ms of the cold start.** It had 200 ms, and heard from neither its own server nor the second that it asked.
  Between them, the client had learned to ask the second 17 ms sooner. We hoped that this would be enough, and it was not. The servers' record of replies could have shown the cause, but the losses of power had emptied it.
- **Run 4's late replies that we looked at were all one sender's,** whose traffic from every server stopped for about 75 ms at a time. The other sender saw nothing then. We were running commands on the senders at about that time, which may be the cause.
  Its bad refusals follow the loss of the second machine, which the judge was not told of. We did not judge it again, since the late replies already fail it.
- The costs of runs 3 and 4 lack the lost machines' totals, for which we gave the judge empty files.
- In run 1 the loss of one server cost one refusal. In run 3 refusals ended within a second of the parted machines' return.

**What we got wrong.** At this size a fault takes up to a minute to order, and delays those behind it. We planned three minutes for four faults, and should have planned six.
The four runs used 760 core-hours, which left too few to start 1,000 machines again.

## Are five million sensors valid with better placement?

Placement no longer makes fixed groups of three, a silent replica is waited for once, and peers share writes. A third of the load on one quiet machine now has no refusal at a restart.
Only nine real servers can show whether the rest was lack of CPU. The machines are those of the first try.

Each size had one run of 80 s at 30,000 queries a second, in the default partitions, with a server's loss of power for 5 s. None of the 2,397,258 replies of any run was wrong.

| sensors | build | result | late | answered | worst class | cost; kB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000,000 | 0030ebe9 | not valid | 907, of which 867 in the first 9 s | 98.48% | 95.35% | 157,376; 7,954 |
| 2,000,000 | 0030ebe9 | not valid | 2, both in the first 3 s | 99.978% | 99.91% | 81,396; 3,951 |
| 1,000,000 | 06c46f66 | **valid** | 0 | 99.989% | 99.95% | 52,107; 2,419 |

Two things stop five million. The cold start overloads the servers for nine seconds, and a few queries then hear from none.
After it the servers are 60 to 80% busy, and refuse up to 3,800 queries in bursts of a second or two, before the fault as well as after it. We did not trace the bursts. Collections of garbage are a guess.
The loss of power cost 3,400 extra refusals. With no queries at all, each server was about 25% busy, tunnels included.

Ten million was not tried, since five failed. Nor was the largest valid site of three servers found, so the gain from three to nine is not known.

The last run also tried [the record's new syncs](../bugs/bug-new-record-waited-for-the-kernel.md). Its server kept 2.2 MB of replies through the loss of power, where those of the earlier build had kept none.

## Does the mended cold start hold on 256 machines?

The hours that are left cannot start 1,000 again. Up to 256 machines, faults can be ordered within a second or two, and three runs fit. The workload and the faults are those of the run on 100.

Both late queries on 1,000 machines had asked for an `explain` that was [too long to get an interim refusal](../bugs/no-server-in-a-cold-start.md). These runs were of 13474bc6, which mends that.
They had five servers and two senders of eight cores, and 249 field machines with 996 processes. Nothing kept the tunnels warm.

**All three were valid,** with no reply of 539,257 wrong or late. NTP held the clocks to 2.1 ms.

| run | least to spare | bad refusals; worst class | answered | extra refusals at one server's loss | blackout | cost; kB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6.4 ms | 8; 99.91% | 89.6% | 2 | 2.3 s | 10,817; 491 |
| 2 | 6.6 ms | 35; 99.64% | 88.4% | 0 | 4.6 s | 11,096; 499 |
| 3 | 5.8 ms | 4; 99.97% | 88.6% | 0 | 4.5 s | 10,973; 494 |

This does not prove the mending, since the unmended build was valid on 100 machines.

## Is the loss of a centre still valid?

Peers now share writes, and the client's last try has changed, since the five runs at the top. The manual needs figures of today's code, so we repeat one run for each kind of caller on the same 20 machines.

The runs were of 0fba706b, with 90 s of `day` at seed 8842 and servers of eight cores. The judge allowed 5 ms between clocks, where NTP could prove only 7. No reply was wrong.

| caller | senders' cores | result | extra refusals | worst class | cost; kB/s |
| --- | --- | --- | --- | --- | --- |
| library | 4 | **valid,** with 7.4 ms to spare | 20 | 99.80% | 7,914; 548 |
| plain | 4 | not valid: 7,600 late, in the first 6 s and at the centre's return | 999 | 92.6% | 10,469; 627 |
| plain | 8 | **valid,** with 2.8 ms to spare | 146 | 99.21% | 11,123; 629 |

In the second run the senders fell up to 2.3 s behind, probably on TLS handshakes. The earlier valid plain run had had eight cores, so we repeated it with those.
That earlier run had only 18 extra refusals. Most of today's 146 came in the second after the centre's return. One run of each cannot tell chance from a regression.
