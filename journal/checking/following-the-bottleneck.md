# Following the bottleneck

The goal was ten times the queries and ten times the sensors. Each step below is a profile, a fix and another run, on
virtual machines with 8 AMD EPYC cores. With 30,000 queries/s the servers, the field and the senders had machines of
their own, with TLS on. The figures are from single runs, and machines differed by up to a factor of two.
docs/performance.md has the present ones.

## 100,000 sensors at 30,000 queries/s

| what we saw | cause | what we did |
| --- | --- | --- |
| Every query answered for 25 s, then 27% for good. | A refusal at 175 ms sent the client to the other two servers with 20 ms left. That tripled the load, and the short deadline made stations vouch several times a sample. | No second try after a late `overloaded`. A short deadline counts only once it recurs. |
| The engine's goroutine was full, half of it in tallies. | A hot question opened a round every 0.5 ms, and each read every sensor's 200 bytes of state. | A healthy bank is tallied from its cells alone. Rounds are spaced by the engine's load, so they gather more queries before any is refused. |
| In overload, half a core went to HTTP/2's scheduler, which walks all of a connection's streams for each frame. | 1,000 streams on a connection. | 250 streams, so that a busy client uses several connections. |

One wrong guess lasted several runs. With 400 streams a cold start made 11 to 163 replies late at each sender, and we blamed
the clients' dialling. So we tried a scheduler that holds only the streams with something to write, and 8,192 streams. That
made 300 to 17,600 late. On one machine at 15,000 queries/s, cold starts gave 472 and 1,022 late with 8,192 streams,
17 to 61 with 250, and 0 to 66 with 250 and the standard scheduler, which we kept. Late replies in the first second are
what still keeps a run at 30,000 queries/s from being valid.

We expected fewer instructions to matter most, and were wrong. The first rewrite of the tally took a replay of day only
from 10.2 s to 7.9 s in the engine, and the hottest line was then the first load of a cell. The time goes to waiting for memory.
Laying the same sample of neighbouring banks side by side took a count over 48,000 sensors from 1.2 ms to 0.9.

## 1,000,000 sensors at 30,000 queries/s

| answered | cause | what we did |
| --- | --- | --- |
| 0% | Work cost several times its nominal price, so large counts never rested, and each look at one made five passes. | Learn the markup from how long steps take. Read only the parts that changed. Tally large groups on four goroutines. |
| 0% | The loop took 256 inputs between steps. With long steps that is fewer than arrive, so the backlog never ended. | Empty the queues, for up to 20 ms. |
| under 10% | Frames were timed when they left the queue. The clocks' doubt reached 80 ms, so nearly every round straddled some sample boundary. | Time a frame as it is read, and send acknowledgements before a long step. |
| | Frames took 9 µs each, much of it in repricing 1,000 sums three times a second. | Reprice less often as the site grows. |
| 80 to 85% | Every threshold read all 480,000 sensors in every sample. | One packed sketch for all the counts over a set. |
| 87 to 98% | The goroutine is full, and no one thing fills it: a quarter is frames, a quarter small tallies, a fifth waiting for large ones, and the rest replies and plans. | Nothing. |

The last row is the first 20 s after the warm-up of one run. A later run, when many more machines had been started beside
ours, answered under half.

The run with 80 to 85% and all later ones had transparent huge pages on. We did not measure that apart from the other changes.
Pinning the engine to a thread, to keep its cache, showed no gain and was taken out.

[A million sensors](a-million-sensors.md) goes on from there. With thousands of field processes the bottleneck is instead
[the leader's network](../field/thousands-of-field-links.md).

## Other workloads

- **A cold start** made a few replies late in 3 of 11 starts at 3,000 queries/s. Collecting garbage less often did not cure
  it. One step sent 48,000 probes and took up to 190 ms. With the probes of a large plan paced, none was late in 10 starts.
- **Wrong replies that were not.** One sender of two found 14 replies wrong. Its clock was 66 ms from the field's, and we had
  told the checker 50. With the offsets measured and removed, no reply was wrong, with 10 ms allowed.
- **50,000 selectors**: 48% answered. The engine was not to blame. For each contact the policy searched the member lists
  of up to 48 demands on the bank, and again for each member when it repriced. A bit mask for each bank made the run valid.
- **An idle server** spends its CPU on being woken. Confirming the leadership every 4 ms instead of every 0.5, and a slower
  tick, took a follower from 0.55 cores to 0.41. Then we made followers gather their inputs on a 1 ms tick as the leader
  does, and pinned the thread, and it rose to 0.6: at 1,000 queries/s ticks outnumber inputs. Only a busy follower gathers now.

## What was still missed then

- **A million sensors was never valid**, at any rate tried. At 3,000 queries/s the two runs answered 98.6% and 92.5% after the
  warm-up, with the leader killed in each, and refusals went on for 1.5 s and 3.7 s after the kill. A new leader needs about a
  second to take 40,000 snapshots, and they leave up to 100 ms of doubt about the clocks until each station speaks again. The
  cold start took 8 s in the first run and 33 s in the second, which had paced probes. Two more runs with and without pacing,
  on a shared machine, were both poor, so the cause is not known. Loading the inventory also cost up to a dozen elections.
- **A cold start can still be late**: 6 and 1 replies in two of six later runs at 3,000 queries/s, so pacing made it rarer and no more.
- **The leader on day** takes 1.1 to 1.4 cores. The engine is a fifth to two fifths of that; the rest is HTTP/2, system calls and wake-ups.
- **adhoc** failed one class until [later work](../planning/staying-valid-in-real-time.md).
- **A hand-over** refused 25 to 485 queries at 3,000 a second. Those in hand start again on the new leader with what is left of their time.
