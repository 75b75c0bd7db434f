# Partitions on real processes

The host and the coordinator have no I/O. This entry is about the shell around them, and about the first runs at a million sensors.
The aim was a valid `bench --servers 5` of `day` at ten times its size and 30,000 queries a second, on one machine of 32 cores, from a cold start and with a server killed.

## The shell

| question | choice | why |
| --- | --- | --- |
| One field link for each partition, or one for all? | One for all. | Forty partitions would mean 120 handshakes for each process. The price was a bug: a link dropped a ping while *any* ping was unanswered, so partitions connected one by one. |
| Which streams between servers? | Four: the site's beats, the partitions' beats, copies, and rounds. | Every reply waits for the site's barrier, so that must not queue behind frames. Other layouts were not measured. |
| How does one server show the whole field? | It asks all the others when somebody looks. | Sending reports unasked would carry lists of 1,000 sensors for each partition, every second of an outage. |
| Which replica's totals count? | The same one while it answers, and only its growth. | Each server counts from its own start. A sum over changing replicas would fall and jump, and Prometheus would read a fall as a restart. |
| Who divides the cost of pushes and vouches? | One replica of each partition, which tells all servers each question's share. | A server makes replies about partitions that it does not hold. Another replica takes over after two silent stretches, whose cost goes to no question. |

## What the lab cost

These were measured on a machine that others were using, so only the shares and the CPU times mean much.

| guess | measurement | change |
| --- | --- | --- |
| The sender is too slow for 30,000 queries a second. | **Wrong for answers.** Against a stub, it held 30,000 small refusals a second on 1.05 cores, with none late. | None. |
| | Page faults took 46% of the sender's time and 27% of the simulated field's. The sender puts collection off, so every byte of garbage is a fresh page. | `memory.Reserve` takes that memory on huge pages before time zero. The sender's system time fell from 1.25 to 0.16 cores, and the field's from 0.76 to 0.07. |
| | A cold refusal names 100 sensors and their stations. That is 4 kB, and takes 85 µs to decode, on the one goroutine that reads each stream. | The client decodes such replies on goroutines of their own, and an interim refusal only if it needs it. At 15,000 a second from a stub, late replies fell from 40,437 to 60. That overstates the gain: the stub's interim refusals were as long as its final ones, and a server's name no sensors. |
| | Each change of a server's health woke every waiting query, of which there are 20,000. | It wakes only those whose own server is not ready. This was not measured alone. |
| The simulated field is limited by cache misses. | Partly. Prefetching a slot's signals and samples cut their handling from 14.7% to 11.5% of a replay. | Kept, though the whole field gained only about 5%. |
| | A simulated process that was behind caught up with the clock before each message, and sent nothing until the last. It spent 80% of its time there. | It reads the clock once for each batch. |

## Busy partitions and deadlines

A lone server with four partitions on three cores made thousands of replies late in a cold start, where one partition made 6. Its loops filled every core, and Go runs timers and polls sockets only when one is free.

| variant | late replies of 80,000, in alternating runs |
| --- | --- |
| as it was | 2,154 and 6,202 |
| eight threads, so that the kernel shares the cores | 7,207 and 8,026 |
| busy loops take turns on half of the cores (`overtime.go`), resting at most 12 ms | 3,483, 1,018 and 607 |

The third was kept. The evidence is weak, since the sender and the field shared those cores too.

## A million sensors: no valid run yet

Each row is one run of 60 s on a separate machine of 32 cores, with five servers, and server 2 killed at 42 s. No reply was wrong in the runs that kept their cores.

| build | partitions | queries a second | result |
| --- | --- | --- | --- |
| first | 8 | 30,000 | Nothing answered for 35 s, and 99% from 53 s. 1,041,937 late. |
| first | 8 | 10,000 | Nothing answered for 36 s. The field was over 50 ms behind for 71% of the time. 2,364 late. |
| first | 4 | 30,000 | 95 to 97% answered from 26 s, and 71 to 92% after the kill. 181 late. |
| with the mended pings, the client's decoding, `overtime.go` and the planner's index | 8 | 30,000 | 98% by 30 s, and then nothing from 33 to 40 s. |
| the same | 5 | 30,000 | Stuck near 90%, since the widest count never warmed up. 20,485 late. |
| the same | 10 | 30,000 | **99.999% answered after the warm-up**, p99 184 ms, and 10 extra refusals at the kill. But 7,914 were late, nearly all from 8 to 13 s. |
| with a mended pacer of wide rounds, the field at the servers' priority, and the lab's collections put off | 10 | 30,000 | 96% answered by 4 s, and 100% from 6 to 22 s. 4,970 late, all in the first second. Then the host took the machine's cores away, as it did in two more runs. |
| a little later; two runs of 50 s with another seed, and the kill at 35 s | 10 | 30,000 | 16 and 114 late, all in the first second, by at most 6 and 36 ms. 99.45% and 97.95% answered after the warm-up, with worst classes of 91.7% and 89.7%, and p99 of 493 and 544 ms. |

In the sixth run the servers used 2.6 to 4.3 cores each, the field 3.9 and the sender 1.8. So the steady load fits, and the cold start is what fails.

**A cold start can feed itself.** While few sensors have promises, every wide round reads all of them, and that fills the cores. The simulated field ran at a low priority,
so it fell behind, and its sensors never got promises. A small copy of the run showed this best: nothing was answered in 10 of 12 runs with the field lowered, and all 4 runs without that recovered within 7 s.

**The collapse from 8 to 13 s was not traced.** Three things happen then: the field's heap of 3 GB is collected, which takes 2 to 4 s of CPU; the sender may run out of room for garbage;
and the policy renews its first guesses, at about 80,000 probes a second. The first two are now put off. The last run had the third and no collapse, but the pacer and the priority had changed too.

**The first second is open.** The guess was the first sight of so many selectors. It was wrong, since all 346 of them take 21 ms together.
The next guess is that the sender gets too little of a full machine, where it is 8 threads among 64. So in a large split site, the servers and the field now both give way to it. That has not been measured.

**The last two runs also refused 1 to 7% in every second**, two thirds of the run's refusals as `overloaded`, although the lab kept up. The sixth run did not, and that was not traced.
Look first at the pacer of wide rounds. It became stricter between those builds, and it gives a query up at half its deadline, which would fit a p99 near 500 ms.

## To go on

    bracket bench --workload DIR --servers 5 --partitions 10 --report report.json

The run needs about 45 GB, most of it reserved for garbage, and a machine that keeps its cores. `replies_by_second` in the report shows where it fails.
Until it is valid three times in three, a site stays in one partition unless it is told otherwise.
