# Sending 30,000 queries a second

**Problem.** The first `bracket load --qps 30000` fell behind even against a mock that only slept 20 to 100 ms and replied:
1% of queries left more than 117 ms late, and in a second run only a third were answered.

**Tried.** Single runs of 10 s (about 300,000 queries) against that mock, on a 32-core machine whose load from other work
was 15 to 30, so only the large differences mean anything.

| protocol | sender's threads | connections opened first | answered by the end | send lag, p99 |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 8 | no | 4,179 | 6,678 ms |
| HTTP/1.1 | 32 | 4,500 | 11,662 | 581 ms |
| HTTP/1.1 | 8 | 4,500 | 228,365 | 75 ms |
| HTTP/2 | 32 | no | 52,800 | 646 ms |
| HTTP/2 | 32 | 3 | 44,907 | 605 ms |
| HTTP/2 | 8 | no | 297,902 | 10 ms |
| HTTP/2 | 8 | 3 | 297,902 | 14 ms |

**Wrong guess.** That opening the connections beforehand would be enough. It helped HTTP/1.1 only with 8 threads, and did not cure it.

**Choice.** The client and the servers speak HTTP/2, and the sender runs on at most 8 threads. A run is invalid if 1% of its
queries leave more than 100 ms late, because a sender that falls behind applies less load than it reports.

**Still open.** Against the mock the sender used about 8 cores at this rate, so it has no room. With three real servers on the same
busy machine its p99 lag was 92 ms, and a fifth of the queries got no reply in time. At this rate, spread the load over
several machines with `load --share`.
