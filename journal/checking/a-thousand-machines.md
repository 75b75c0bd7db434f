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
