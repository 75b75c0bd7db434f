# Bounding a caller's rounds

The window and the pacer have since given way to [one queue](one-queue-for-a-divided-site.md).

## The problem

A lone server has one core and 20,000 sensors in four partitions. Ordinary callers ask 50 recurring queries a second. One script, at its own
address, asks 2,000 counts a second over 9,600 sensors, each with a new threshold. The script got no answers, and the others got half of theirs.
Undivided, the server answers everything.

In a profile, 44% of the time went on naming the blockers of refusals. Nothing held the rounds back, since the pacer exempts questions of up to 20,000 sensors.

**Every figure here is from a busy machine**, with a load of 40 to 150 on 32 cores, and the server's core was sometimes shared. Most are single runs.

## What was built

**A selection's blockers are found once** (`span/selections.go`). A refusal took two passes over each partition that had not reported: one for
names, and one for sensors out of service. Questions about one selection now share both for a second, and naming stops when the reply is full.
`BenchmarkRefusalOfANewCount` fell from 1.13 to 0.47 ms at 9,600 sensors, and from 3.0 to 0.81 ms at 96,000. That includes finding the question.
In the flood, the first pass alone took naming from 44% to 6% of the time. A refusal after a round is still not cheaper than an answer.
One that is shed before its round opens is, since it names nothing.

**A window bounds a caller's unread rounds** (`span/window.go`). It measures the sensors that partitions read while under pressure, and allows as
many unread as they read in the quickest round's time plus 20 ms. It has no price for work. Its times are the roster's, but I chose among them by trial.
It applies only after an owner's rounds have been overdue for 400 ms without a break, and it outlasts the last hold by 400 ms plus the length of the holding, up to 5 s.
Held queries open newest first, and are refused at half their deadline.

| change, at 2,000 a second | script's answers a second | others answered |
| --- | --- | --- |
| before | 0 | 52% |
| cheap refusals alone | 127 | 27% |
| a first window: wait an eighth of the deadline, oldest first | 1,270 to 1,310 | 51% |
| the same, but wait 12 ms | 550 | 89% |
| wait 20 ms, oldest first | 1,065 | 97% |
| wait 20 ms, and refuse after 64 ms | 1,511 | 99% |
| newest first, and the bound lasts 5 s after the last hold | 1,663, 1,578, 1,700 | 97%, 94%, 96% |
| the bound lasts 400 ms | 1,485, 1,574, 1,636 | 90%, 95%, 88% |
| the same, but wait the quickest time plus 12 ms | 832, 908, 870 | 99%, 98%, 98% |
| **as it stands: wait 20 ms, and the bound lasts as long again** | 1,509, 1,481, 1,472 | 95%, 92%, just under 90% |

All the windows had cheap refusals too. I did not measure one without them.

The case asks for 90%, so **it held only twice in three**, and is not among the mended ones. A wait of 12 ms passes it, but by halving the
script's answers, and it fails `TestSlownessThatNoBoundCouldMendCostsNoAnswers`. So I did not take it.

At 6,000 a second, the script got 1 answer a second before, and the others 52%. As it stands they got 708 and 97%, in one run.
So **the answers no longer collapse, but they still fall** as the load rises. With a bound of 400 ms they got 43 and 33%, since it lapsed again and again.

Replays of `day`, `adhoc` and `trip` (half size, 45 s, three servers, four partitions, a seed that I had not used) are valid, and print the same
as before, line for line. They have no limit on CPU, so they show only that the window stays out of the way.
`window_test.go` plays partitions that share a core. With the window off, nothing is answered there at 2, 5 or 10 times its capacity.
With it, 90% of the capacity is, and all of the others' queries. That is once the rounds from before the bound have drained.

## What failed, and wrong guesses

- **Cheap refusals alone hurt the others.** The time that was saved went to the planners, on rounds that were already too late. Do not take one change without the other.
- **A wait in proportion to the flood's deadline** serves the flood, but the others' 200 ms sums wait behind it at every hop.
- **A bound of rate times a fixed wait collapses** if rounds take longer than that when nothing queues. Hence the quickest round's time.
- **The time of a round that had none ahead of it** is no measure of that. It heads a batch, and is reported with the batch, so the bound feeds itself. The others got 41%.
- **A rate that fades with the clock** forgets the capacity between two crowds. It now fades only under pressure.
- **A bound that lasts 5 s sticks.** On real processes, with a divided `trip` of 30,000 sensors on two cores in all, the cold start brought it on, and each
  crowd renewed it. There were 7,031 and 8,342 refusals of 44,150, against 4,313 and 7,461 before. No replay showed that.
  With 400 ms there were 4,771 and 2,488, against 3,145 and 4,260, which is within the noise. As it stands, one run had 3,866. None of those runs was valid, before or after.
- **Refusing after 64 ms** was as good as newest first, but would refuse a burst with long deadlines that could all be answered.

## What should come next

1. Make the window and the desk one. The desk charges a shed query to its caller for up to a deadline, so it can starve the window for long
   enough that a short bound lapses. I read that from the code and the gaps in the answers, and did not trace it. The desk should ask the window before it finds a question's sensors.
2. The first 400 ms of a flood are unbounded, and the others lose up to two thirds of that second. A queue that orders work would not need to tell a crowd from a flood.
3. Have partitions report the time that a round took to read. Sensors are a poor unit where counts and sums mix.
4. Then delete `span/pacer.go`. It stays, since its case is a cold site of a million sensors, which I did not run. Nor did I run the curve at 100,000 sensors on two cores.
5. For up to 5 s after a flood, crowds from the same owner are paced, and may be refused at half their deadline.
6. The relay is not bounded, so queries that lie in one partition are not.
