# A thousand machines

## The question

The brief asks for 100,000 sensors on up to 1,000 machines, and [no such run has been valid](centres-and-partitions-on-real-machines.md). Since then the cold start, the field link and admission have been reworked.
Does Bracket keep every promise there, through a cold start and the brief's faults? One machine cannot say: it has one clock, and no network that must carry a thousand first packets at once.

## The rule, fixed before any run

[`bracket hosts run`](../../docs/real-machines.md) chooses the start, logs each outage where it happens, and judges by those times. Two things were changed first.

- A field host's outage that nobody ordered used to fail the run. With 993 virtual machines of one core, a second's silence of one of them seemed likely, and says nothing about Bracket.
  It is now noted, and still excuses nothing: every refusal that it causes counts as bad. A server's outage with no order still fails the run.
- A field host pinged one server, and all five every 25 ms while that failed. In a blackout that would have been 200,000 packets a second. It now pings them in turn.

The judge allows 5 ms between clocks, which chrony keeps to one field host's. The run has five servers and two senders of eight cores, and 993 field hosts with one field process each.
It is six minutes of `day` through the Go client, under TLS. From 35 s, 5% of the sensors take 800 ms for 20 s. Then 50 field hosts are parted from all others, one server loses its power, and then all do.

## On one machine

We ran `bracket hosts` on 32 quiet cores, with five servers, 3,000 field processes and TLS (1c6680ab, `day`, seed 9003, 76 s). It had slow sensors, a server's death and a blackout.
Through the Go client, **three runs in three were valid**, with 21 to 48 bad refusals and at least 10 ms to spare. With `--plain` none was: 1,700 to 2,300 replies were late, and the worst class was 96.5 to 97.1% good. So we went on with the Go client.

## Rehearsals on 20 machines

Both had the faults of the real run, and about 1,000 field processes on 13 or 14 hosts. Neither had a wrong, stale, backwards or dropped reply among 1,080,000, and neither was valid.

| build, seed | late | bad refusals; worst class | what we traced |
| --- | --- | --- | --- |
| f83ae49b, 9004, two senders | 171 | 1,224; 93.4% | All the late replies fell in two spells in which a sender's machine was frozen for most of the time. Three classes failed while one server was robbed of its time. |
| ea86247e, 9005, one sender | 1 | 792; 97.1% | The late query had asked two servers that were each losing half their time. The classes failed while one field host, with 7% of the sensors, froze for up to 112 ms at a time. |

A host's thefts came in spells of 15 to 60 s, and most of the eight large machines had one in six minutes. The rehearsals led to three changes.

- [The client now avoids a server that stutters](../callers/servers-that-stutter.md).
- After each restart, a server closed every field link with "may not speak for station", because it had not yet caught up on the assignments. It now ignores those frames and keeps the link.
- The run has one sender and not two, which is the steadiest of six machines in a trial of half a minute. A sender that is frozen cannot be answered on time by anything.

## 1,000 machines could not be had

We asked twice, 17 minutes apart, and were told that no cluster of over 500 was available. So both runs had 500: five servers, one sender, and 494 field hosts with two field processes each. 25 field hosts were parted, for about 30 s.
They shared one start, and used 275 core-hours in all. The second had a changed client, whose cure we had first shown on one machine.

**Neither was valid.** No reply was wrong, stale, backwards or dropped. The cold start, the slow sensors, the parting and the loss of one server broke no promise in either, so the cause of the earlier failures on 1,000 did not recur.

| | 40935065, seed 9006 | 03a1da3a, seed 9007 |
| --- | --- | --- |
| late, of about 1,079,500 | 1 | 6 |
| bad refusals; the one class that failed | 339; 98.93% | 314; 98.87% |
| answered after the warm-up | 93.5% | 91.1% |
| p99 | 438 ms | 650 ms |
| field cost a second; kB/s | 10,083; 356 | 9,769; 353 |
| extra refusals at one server's loss | 0 | 1 |
| refusals at the blackout lasted | 5.7 s | 14.2 s |
| time stolen from the five servers, after the blackout | 8 to 50% | 3 to 53% |
| time stolen from the sender | 1.4% | 4.3% |

**The first run failed in seconds 325 and 326,** when three of the five servers were being robbed at once. The late query's home stalled for 76 ms, and the client then asked the worst server of all. [That is cured](../callers/servers-that-stutter.md#the-median-was-the-wrong-yardstick).

**The second had no such reply.** Its six late queries fell in two moments at which the sender's own machine was frozen for 70 to 90 ms of their last 110.
An interim refusal leaves at 135 ms of 200, so it had not yet been read.
Its class failed from 250 to 253 s, just after the blackout, with about 70 `overloaded` refusals. The leader was then losing two thirds of its time.
That blackout also lasted longer: the servers waited 4 s after the last of them had started before they chose a leader.

## Tracing the second run

We played the thefts on one machine, by stopping processes and threads. The real run's own records were gone, so these are causes that give its symptoms.

- **The late replies** had come, but [the frozen sender had not read them](../callers/servers-that-stutter.md#a-caller-that-was-frozen-had-not-read-its-reply). That is cured.
  We had meant to send the interim refusal at 85 ms of 200. That cured less, and on 32 quiet cores a million sensors took about 5% more CPU with it, and their p99 rose from 153 to 158 ms.
- **The `overloaded` refusals** came because [the client could not tell the robbed leader from the others](../callers/servers-that-stutter.md#a-capped-lag-hid-the-worst-server). That is cured too.
- **The slow return is not cured.** Among equal disks server 1 founded every time, robbed or not. With two thirds of its time gone, it took 2 s to start, and led 4 s after that. It listens for 0.9 s, replays the log, and then builds the inventory.
  On 20 machines, a founding began only 3 to 4 s after its founder had started listening. That fits the 3 s to which new connections can extend [the listening](../bugs/bug-07-a-second-cluster.md), but we did not prove it.
  Refusals are excused for 10 s, so such a return leaves the rush little room.

We then gave random spells of 15 to 60 s to every role, for 110 s of `day` at 0.3 of its size. That is denser than the real thefts were, and no run was valid.

| seed | before: late; bad refusals; worst class | after |
| --- | --- | --- |
| 9558, with a first form of the cures | 190; 703; 91.6% | 4; 396; 95.3% |
| 9559 | 31; 136; 98.7% | 0; 78; 98.9% |
| 9557, in which our whole machine stalled | 231; 162; 97.7% | 294; 208; 96.9% |

**What remains is a robbed field host.** One with 5% of the sensors, frozen for half the time, failed a class by itself (98.3%). The evidence can take 105 ms of a query's 173, and no other machine can give it. We tried no cure.

Those two cures earned [one more start](the-last-runs-on-real-machines.md).

**Wrong guesses.** We expected the number of machines to be the difficulty, and it caused nothing. What failed every run was a host that took time from a server or the sender, which 20 machines show as well as 500.
