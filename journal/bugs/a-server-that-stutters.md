# What a slow or returning server costs a large site

## The problem

[The first run of five million sensors](../checking/centres-and-partitions-on-real-machines.md#what-stops-five-million-sensors-on-nine-servers) was not valid.
It had 35,000 refusals around a server's restart, and 1,255 queries got no reply. That site does not fit one machine, so we looked for the same failures in parts of it.

## What the run's own records showed

- The missing replies did not come from the restart. Of the 1,255, the cold start had 555, and only 7 came after the loss of power. Nearly all the others came while the host of server 9 took over a fifth of its time.
  That server counted 355 of the 548 late replies in the eight servers' metrics.
- About 13,000 of the refusals came in three seconds in which one of the lost server's two partners was only 7 to 14% idle.
- The traffic is very uneven. Of 50 partitions, the first gets 40% of all queries, since the busiest feeders are neighbours. Only one recurring question spans all the partitions.

## Looking for it

Real processes ran on one machine of 32 cores, for 50 s, with a counter for each way in which a query can be refused. A server was killed at 28 s, and started again 5 s later.
A stuttering server was stopped for about two fifths of the time from 10 to 20 s, in random spells that averaged 8 ms. "Stolen" is the core-seconds for which the machine waited for its host.
"Before" already has [the changes for a million sensors](../planning/what-a-million-sensors-refused.md), some of which came after the run on nine machines. Each row is one run.

| servers, sensors, partitions, queries a second | build | stolen | cores a server | result |
| --- | --- | --- | --- | --- |
| 9, 1,000,000, 25, 12,000 of `day` | before | 315 | 2.4 | About 2,400 refusals at scattered times, and none at the return. The cold start had 11 late. |
| 3, 1,700,000, 8, 18,000 of `day`, all on 22 cores | before | 58 | 5.1 | It stayed overloaded for 37 s after its cold start. |
| 3, 1,700,000, 17, 18,000 | after | 16; 2 | 3.8 | Valid twice. No second of the loss or the return had over 5 refusals. |
| 9, 1,000,000, 25, 20,000 | after | 12 | 2.2 | No such second had over 4. It was not valid, since the cold start had 3 late. |
| 3 of six cores each, 1,700,000, 17, 18,000, with 96 field processes and a stutter | before | 28 | 4.4 | **The stutter had 9,900 refusals and 140 late,** and the return had 240 refusals. |
| the same | after | 7 | 3.9 | **Valid.** The stutter had 500 refusals, and the return had 5. |
| 9, 1,000,000, 50, 15,000, with a stutter | before | 11 | 2.3 | Valid. The stutter had about 15 refusals. |
| the same | after | 118 | 2.2 | The stutter had about 40. It was not valid, since the cold start had 51 late. |

Replays, in which work takes no time, refused nothing. One had nine servers, 25 partitions and a restart. Two had nine servers, of which one stuttered.

So a return is cheap in itself. Its longest step is the making of a partition's node, which takes 35 to 185 ms. The one run that looked like the real failure had a slow server, and little CPU to spare on the others.

## The changes

| what was wrong | change | what it gains by itself |
| --- | --- | --- |
| The relay waited 40 ms for a silent replica. The coordinator that took over then asked the same replica first. | The query says which replica has failed it. | In a simulated test, the answer took 98 ms, and now takes under 80. |
| System calls took a fifth of the CPU of each of nine servers, and the peer links a quarter. | After four writes, a link gathers messages for 1 ms. One with under 1,000 a second never waits. | The servers used 6% and 11% less CPU in the two pairs above. The median reply took 0.5 and 4 ms longer. |
| A client with no interim refusal asked a second server at 180 ms of 200, and gave up at 192. That server was always the first in its list, which in the real run was the busiest. | The Go client asks a random one, at 163 ms. | The second server has 29 ms in place of 12. |

The three were run only together, in one pair for each site, and the stutters were not the same in both runs of a pair. So the direction is likely, but the size of the gain is not known.

A million sensors on five servers were then run three times, at 30,000 queries a second and on a new seed. The runs with 20 and 2 core-seconds stolen were valid, and answered 99.999% and 99.997%.
The one with 132 stolen was not. It had one late reply, and a worst class of 98.97%.

## Wrong guesses

- **Copies starve queries.** The servers that gave copies used up to one more core for two seconds. Their busiest partition worked for at most 47% of the time.
- **Collections of garbage stall the servers.** In a quiet run with 6 GB in each of three servers, no step of a running node took over 15 ms.
- **A returning server must look up every selector again.** Among 5,000,000 sensors, that takes 0.1 to 0.3 ms for each.
- **The coordinator is the limit.** It took 2% of the one server that was profiled with 25 partitions. The server that has the widest question may spend more.

## What remains

- The refusals around the real restart were not reproduced at their size. A shortage of CPU in fixed groups of three is the likeliest cause, and is not proven.
- A cold start on a full machine still has late replies.
- Partitions are cut by size and not by load, and splits are not paced.
- The Python client takes no interim refusals, and is unchanged.
