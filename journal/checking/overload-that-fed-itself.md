# Overload that fed itself

## The problem

One server of four cores failed at 20,000 recurring queries a second, and the target was 60,000. We profiled a real lone server at 20,000, on a busy machine. It answered 81%.

| µs for each query | |
| --- | --- |
| screening the queries that wait, and sorting their lanes | 15 |
| rounds, and their replies | 16 |
| the rest of the engine | 9 |
| reading the stream: 4 for JSON, and the rest for admission and the desk | 10 |
| encoding and writing replies | 8 |
| the record of replies | 3 |

Only the first three rows share one goroutine, which has 16 µs for each query at 60,000 a second. The others fit on three cores, so we left them alone.

## Three things grew with the backlog

| what | change |
| --- | --- |
| Every tick looked at every waiting query. | Those that wait only for their lane's turn are looked at 16 times in their deadline, and once more as their round opens. |
| Every tick sorted all tasks, and that counted against the planner's slice. | They are in a heap, which is dropped once the time is spent. The slice begins after it is built. |
| A busy question got a new round in every tick, and each of those waited for the same vouch. | Beyond 100 rounds under way, a lane leaves a gap between its rounds, of up to a twelfth of its deadline. |

A large round also counted as large however many queries it served. Its work is now divided by their number when turns are given out.
These were measured only together. [The manual](../../docs/performance.md#recurring-questions) has the result.
A third run, on `utility` itself, was not valid: it answered 88%, and had late replies. Its host took 365 core-seconds from it, so it counts neither way.

## New counts

Callers take turns by their use of time. So the counts of a planner that was behind came out of order, with instants up to 200 ms apart, and each drew much of the [index](columns-and-an-index.md) again.
Such a count now never goes back before the last one's instant. In a replay with `--cpu-time 1`, at 3,000 new counts a second to within 100, that took the answers from 45% to 75%.

The target of 3,000 is still missed. A count then took about 300 µs: 70 in the index, 190 on the parts that the index leaves open, and 40 on plans and replies. Frames took a sixth of the engine.
A real server on quiet cores answered 41%. We did not try 100 a second over 480,000 sensors.

Looser counts are worse, which we had not expected. To within 1,200, that replay answered 7%, and a real server on quiet cores 12%. Nearly all the time went on reading parts, and almost none on the index.
About 330 of the 4,000 parts then had no keys, against 44 at the finer accuracy. Another 60 were in a new sample or near a boundary in both.
Our guess is that some sensors then hold no promise, and one such sensor keeps its whole part out of the index. Reading only that sensor is the next thing to try.

## New sums

Admission charged a new selection 1 µs for each sensor. It now charges 0.25 µs, which is twice the measured time of a sum with probes.

The sum itself is no faster, and still takes 2 ms over 48,000 sensors. A third goes on judging the sensors that await a vouch, a quarter on waiting for memory, and a seventh on laying out the set.
We thought of skipping those judgements when the sum is already narrow enough. But a sensor with no `max_rate` stands at its limits until its vouch comes, so that would help the benchmark and few real sums.

## Not changed

Stations that vouch every five samples still all do so in the same second. An earlier trial that staggered them removed the pattern but no refusals, and it would change the field link.

The known cases about floods, cold starts, loose refusals and edits were tried again on a busy machine, and all four still fail. In the flood of POSTs on one core, 8,725 of 26,808 replies were late.
