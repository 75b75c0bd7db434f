# Reading when asked

**Problem.** A load can jump, so it has no useful rate, and could not be read on demand. Its meter was polled each period whether or not anyone asked.

## What it is in the code

A live sensor whose rate is broken already had nearly the right rule: a read counts only from when its station had it, and for a short time.
So a when-asked sensor is a live one whose spec has no rate, and `wire.Kind` gained no value. A new kind would have touched forty comparisons, for two real differences: how long a read stands, and that it does not widen.

Its report's `Sample` is when the value was measured, and `Margin` later is its request. An older station dates a live read a whole period early and gives no margin, so its read would have lapsed before it came.
That covers the second in which such a link can outlive the raise to level 2. Before the raise, the inventory is refused.

A probe that comes while a reading stands gets that reading again. It has crossed the report, or comes from a server that copied its evidence and so lacks the read. Dropping it left that server waiting, and putting it off read the meter for nobody.

## One instant for many meters

The contract lets a reading stand "from its request". I count it only from its reply, since a checker at the meter may date it anywhere between. So each meter has a hole of one round trip in every period.
With many meters out of step there is no instant outside all holes, and a round that reads each as it lapses chases them for ever. So a plan waits until no standing read would lapse during its own, and then reads all that have lapsed.

In the simulation, each of 60 meters was first read by itself, spread over a period of 1 s. Then 500 exact sums came in 10 s.

| round trip | deadline | answered, reading each as it lapses | answered, in step | reads, without and with |
| --- | --- | --- | --- | --- |
| 20 ms | 200 ms | 275 | 456 | 651, 600 |
| 20 ms | 500 ms | 440 | 471 | 651, 600 |
| 100 ms | 500 ms | 92 | 463 | 676, 600 |
| 100 ms | 2 s | 0 | 500 | 766, 600 |

My first test of this passed with the rule taken out: at 20 ms, and one query at a time, jitter soon opens a gap. The planted bug showed that.

I also weighed a fixed grid of times for all reads. Stations share no clock, and it would refuse a lone query that comes just after a grid point.

## What it saves

Three servers and a station ran against a mock meter of 25 floats, with a period of 1 s. Bytes are the kernel's counts at the mock, with 52 for each packet, over 120 s when asked and 60 s when idle.

| MB a month on the meter's link | asked every 10 s | nobody asks |
| --- | --- | --- |
| each period, with `sole_master` | 718 | 718 |
| when asked | 72 | 0 |

The earlier study's 1,436 was for two requests a sample. The station's own links, to three servers, carried 316 and 268 MB when asked, and 170 in both cases when idle. That is the pings and heartbeats that show the links to be there, which this does not change.

## The checker

The simulated field records each read. The checker takes those as the sensor's series, and demands its limits at any instant when none stands. It fails a run that has such a sensor and no record, so `bench` and `replay` cannot judge one yet.

## Limits that nobody has checked

An on-demand sensor's limits lapse 65 s after its last read, so a refusal can have open bounds, which the yardstick calls bad. A when-asked sensor would have met that at nearly every refusal.
The contract decides it: such a sensor stands at its physical limits, and a breach shows only at a read. So its limits never lapse, and it only keeps the check of once a minute.

On-demand sensors are unchanged, and so is the checker. Their truth is the live value, and [closing those bounds gave replies that missed it](../bugs/unchecked-limits.md). Such a refusal counts as bad, against the 1% that a valid run allows.

## Left as it is

- Nothing is read ahead, so a deadline shorter than the round trip is always refused.
- `sampled_after` waits a period before it reads, as for other sensors.
- A server cannot date a read that was asked for before its first frame from that station. Just after it starts, it may have to wait for the next period.
- A station that starts afresh forgets its last request, and the Modbus driver's markers and retries are further requests within one read.
