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
