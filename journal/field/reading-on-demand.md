# Reading on demand

**Problem.** A station read every device each period and reported a cost of 0. With 200 points on 20 Modbus meters that was 1,200 reads a minute,
asked or not. The saving rested on a free signal, which real devices do not give.

## How a read becomes evidence

A real read was true at some time from a period before its request until its reply.

| option | |
| --- | --- |
| Round that span to the sensor's samples, and widen by whole ones | Needs no new code, but doubles the finest accuracy. Worked out, not built: 300 reads a minute for the tight average, against 200. |
| A second kind of evidence, with its own times | Every reader of the store would need a second path. |
| **Number a live sensor's samples in milliseconds** | Widening from the far end of a span equals widening from its middle by half its length more. So a read is one interval about one sample, and copying between servers, counts' sketches and restarts work unchanged. The frame's own clock bounds the reply, so the link gained no field. |

A device that does not answer is silent, not bad: its last read still widens truly. Its station says since when, so all servers agree.
A station with only such sensors needs no vouches, so nothing would show the loss of its link. It speaks every 3 s, which is 44 of the 960 a second below.

## Choosing requests

Reads a minute, against pymodbus behind delaying proxies, with three servers asked in turn and `max_rate` 0.05. No reply missed the live value.

| `avg` each second | cheapest cover | best gain for cost |
| --- | --- | --- |
| to 2 within 1 s | 48 | **32** |
| to 0.35 within 1 s | 217 | **216** |
| to 0.35 within 100 ms | 347 | **270** |
| to 2 within 1 s, at round trips of 3 s | 186 | **43** |
| to 1 within 1 s, at round trips of 3 s | 260 | **133** |

The cover (1df01f6) looked right in virtual time, where all meters had one round trip and it gave 43. Real ones differed by 0.2%, which made some a little cheaper, and the
cover kept choosing a cheap read that just sufficed over one that gained ten times as much. One meter went unread for 139 s. The surplus of a read serves the
next queries, so reads are now offered to the cover only as far as the best of them meet the need (658477e). The same rule for simulated sensors changed two sites by +0.4% and -0.5%, and was left out.

A line's queue first counted each request for twice its declared round trip. At the default of 50 ms and a real 300 ms, the first question queued 4.8 s of reads, close to making
them unreachable. A device that has never replied now counts as 250 ms.

With 2,000 devices on 200 lines, the station used 0.002 cores when idle, 0.065 at 20,000 reads a minute, and 0.29 at 100,000. The status agreed with the peer to the byte.

## Reading ahead

Every server hears when a question with slow sensors is asked, and one runs a round with no query about the instant at which the next is expected. So the same tally and cover choose
the reads, and the loss of that server costs no refusal. It stops once a query is overdue by four times the spread of its last gaps.

The 4,800 temperatures of `day` at a tenth, all on demand, cost 14,920 a second streamed. Cost was never the difficulty, but validity was: a 200 ms count needs
sensors whose round trip is 120 ms. Each row adds to the one before. These are replays, of about 2,500 such counts each.

| | cost a second | bad refusals for each seed | valid |
| --- | --- | --- | --- |
| reads give only the sample at their arrival (1df01f6) | 981 | 14, 18, 17 | 1 of 3 |
| a simulated read also gives the sample of the query's instant | 982 | 10, 10, 13 | 1 of 3 |
| sensors that barely fit are read ahead, every 100 ms | 958 | 8, 7, 10, 14 | 2 of 4 |
| every 25 ms | 957 | 11, 8, 4, 5 | 3 of 4 |
| "barely" begins at 0.7 of the deadline, not 0.8 | 955 | 6, 2, 6, 2 | 4 of 4 |
| at **0.6** | 956 | 6, 3, 2, 1 | 4 of 4 |
| those sensors get half the width, not all | 957 | 0, 2, 0, 1 | 4 of 4 |

The last row came from a generated site with round trips of 600 ms and deadlines of 800 and 1,000 ms, where it raised the valid seeds from one of four to three.
That remains a weakness: a promise spares most samples the trip, but on demand every sample that matters makes it, and one late reply refuses all the queries of that sample.

Nor does anything but a read show that a sensor has become slow. On a site with such faults, putting reads off until the last moment, as is done for probes, left two seeds
of four valid. Reading at once left all four, narrowly, at the same cost.

I expected reading ahead to cost more, and it cost less. With real processes and a server killed, two runs cost 959 and 960 and were valid. The aim was 900.

The second row is kinder than a real device, which keeps no history. It stays because a valid run is judged by exact values at one instant, and without it those cannot be had
once a round trip nears the period. Real sensors do not get it.

With 48,000 such sensors, reading ahead took 0.44 of a core, in passes of 11 ms. Paced by the parts that it reads, it takes 0.19 and refuses no more.

## Not done

Widening by a register's resolution would keep a coarse register from breaking its rate. It would also put an accuracy of 0.35 nearly out of reach for one that counts in tenths.
So `max_rate` must cover the step, and a sensor that breaks it falls back to one read a period while it is asked about.
