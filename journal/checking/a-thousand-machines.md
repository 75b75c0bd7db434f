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
