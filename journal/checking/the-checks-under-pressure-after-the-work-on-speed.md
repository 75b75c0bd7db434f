# The checks under pressure, after the work on speed

## Offered load

[The work on speed](where-the-work-on-speed-stands.md) had run only two of this check's five levels, and suspected a loss on a divided site. **The whole check shows none.**

We ran e5d2cb5c beside 8754da48 three times, on a quiet machine of 32 cores, with seeds 4410 to 4412. Eight curves ran at once, and each server had two cores of its own. The fields and the floods shared the other sixteen. The cores waited 25, 5 and 9 s for their host.
Both builds were offered the same rates, which are multiples of the best that e5d2cb5c had reached before. The ramp was not run. Cells give the range of the flood's answers a second.

| questions, and the rate of level 1 | build | 0.5 | 1 | 2 | 5 | 10 | levels that failed, of 15 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Counts, 2,800 | old | all | 2,478 to 2,800 | 2,356 to 2,856 | 2,617 to 3,213 | 2,436 to 2,709 | 3 |
| | new | all | all | 4,072 to 5,130 | 4,731 to 5,244 | 4,109 to 4,732 | 4 |
| Counts in four partitions, 1,100 | old | all | 1,084 to 1,104 | 1,230 to 1,337 | 1,285 to 1,440 | 1,252 to 1,492 | 7 |
| | new | all | 1,064 to 1,103 | 1,356 to 1,673 | 1,306 to 1,451 | 1,418 to 1,694 | 6 |
| Sums, 930 | old | all | 640 to 688 | 633 to 734 | 652 to 751 | 628 to 691 | 1 |
| | new | all | all | all | 3,025 to 3,555 | 2,916 to 3,414 | 0 |
| Sums in four partitions, 580 | old | all | 508 to 546 | 526 to 603 | 506 to 608 | 526 to 587 | 1 |
| | new | all | all | 1,012 to 1,041 | 1,037 to 1,134 | 1,011 to 1,071 | 0 |

No reply was late or untrue. Neither build holds every level: the old one failed 12 of 60, and the new one 10.

- **Most failures are the other callers' 99%,** in floods of counts. They had as little as 96.7% with the old build, and 96.8% with the new. Some of those were at half the best rate, so the shared cores may have played a part.
- **The new build missed the 90% more often in counts,** at five levels against two. That is judged against a curve's own best level, which has risen. In four partitions it answered more than the old build at eight of the nine overloaded levels, and 2% fewer at the ninth.

## Stalls and healing

Both held at 9ce95ee2, in one run each on the same kind of machine, which waited 4 s.

| check | result |
| --- | --- |
| Each server is stopped for 40 ms in every 100 | Valid, with 0.05% refused, none late, and the worst class 99.7% good. |
| One server of five is lost | Three copies again after 60.8 s, with no untrue reply. |
| Two are lost | A site-wide answer after 10.6 s, with no untrue reply. |

## Late replies at over twice the capacity

A server of four cores was sent the queries of `day` on four streams for 15 s, by a sender with no client library. These are the late replies after the first second, in three runs side by side.

| offered a second | build | answered, % | late |
| --- | --- | --- | --- |
| 180,000 | e5d2cb5c | 13 to 16 | 11,378; 1; 0 |
| | 8754da48 | 47 to 60 | 156; 81; 586 |
| 250,000 | e5d2cb5c | 6 to 9 | 29,485; 0; 41 |
| | 8754da48 | 26 to 38 | 35,227; 936; 386 |

So the new build is late a few times in 10,000 in every run, and the old one either hardly or far more. **This is still open.** The server noted when each late reply had been settled and written, which showed two waits.
A reply waited up to 80 ms for its stream's writer. And the desk's one timer gave up on queries up to 70 ms after it should have. Its four cores are full, which the old build's never were.

| attempt, at 220,000 a second | late, of 3 million |
| --- | --- |
| None | 972; 206; 1,250 |
| The writer takes the replies that are shortest of time first | 421; 953; 87 |
| That, with the gate's [lower limit for many names](../bugs/a-flood-under-many-names-harmed-others.md) | 481; 1,180; 2,302 |
| Those, and a line is shed sooner by as long as the writer is behind | 320; 166; 216 |
| Those, and sooner still by the wait for a core | 493; 235; 87 |

The fourth row looked like a gain. Four fresh pairs had 655, 273, 1,053 and 732 with it, and 1,411, 1,169, 131 and 243 with only the gate's limit. So neither change to the writer was kept.
The timer is the next thing to try. It takes a whole batch of the engine's outcomes after each millisecond of its own work. And many of the late queries had long deadlines, and had waited for all of that without being begun.

## Late replies when two servers of five are lost

A tester saw the Go client return up to a second late then. We repeated it with 13,000 queries a second from one program on three cores, and 1,892 of 570,000 were late.
It is the caller's CPU. Thousands of waiting queries are refused together, and each refusal names up to 100 sensors. Decoding took 11.4 of the program's 25.5 s of CPU in those 18 s, and 2.1 of that went on interim refusals at the last moment.
A decoder that needs no reflection would cure it. [One has since been written](../bugs/large-refusals-were-slow-to-read.md).
