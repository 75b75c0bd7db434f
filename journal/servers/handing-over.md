# Handing over without a refusal

Runs are `bracket bench` on `day`, seed 1, at 3,000 queries/s, with three servers and the field on 10 cores of a shared machine.

## The problem

A leader that was told to stop was followed by an empty engine. Two such drains refused 22 and 26 queries. Nearly all had
200 ms, and had been sent between 120 ms before the signal and 40 ms after it. They began again with what was left.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Finish the queries in hand, and hold new ones | The held ones lose as much time as the others did. |
| Let both leaders answer, with stations sending to both | One could answer from a report that the other has yet to get, which is backwards. It also changes the field protocol. |
| Keep a standby engine at all times | It doubles the engine's work. After a silent loss most refusals fall in the 130 ms before anyone knows, so it would save few. |
| Run an understudy for 2 s | Chosen. The engine needed only a way to copy a station, and the same code serves a new inventory. |

The understudy's probes are really sent, so it needs no mode of its own. The station drops most of them as repeats.

## Results

| build | refusals in six drains | sensor cost | worst second |
| --- | --- | --- | --- |
| `856c085` | 1 | 6,783 | 31,268 |
| `8f8899c` | 3 | 3,815 | 13,576 |
| `8f8899c`, the same queries with no drain | 2 | 3,612 | 13,668 |

None of those four refusals came within half a second of the change of leader.

Each run below applies a 100,000-row inventory eight times. Two applies change only latencies, and six change a rate on 200 sensors.
An apply took 2.6 to 3.2 s.

| build | refusals when a changed roster takes over | while the file is read | late |
| --- | --- | --- | --- |
| `d3c135c` | 45 to 85 | 0 | 0 |
| `105434f` | 4 to 7 | 0 | 0 |
| `8f8899c` | 5 to 11 | 138 and 52 | 0 |
| the same, again | 3 to 7 | 202, 161 and 1 | 52, with an election |
| pausing in one copy of the sensors | 4 to 9 | 6 | 0 |
| `964e6f4`, pausing in all three; two runs | 3 to 12 | 0 | 0 |

What is left is queries that need a changed station, and cannot wait for its new roster and a probe.

## Wrong guesses

- I blamed the first build's 20,000 extra cost for each drain on the new policy renewing promises. The understudy did not know how long
  a station may hold back a vouch, took it for silent after 25 ms, and probed whole feeders to make up for it.
- I thought that the stalls while a file is read would show only with a million rows. Collections that usually take 5 ms took 100 to 150,
  when one began during a copy of the sensors. I inferred that from the collector's log and two stack dumps, and the pauses removed it.
- A planted bug that set the field's clock back by 100 ms at a handover gave no wrong reply in 300 seeds. I took that to mean that
  the simulation could not test the shift. It can, by [checking the bounds themselves](#testing-the-clock-shift).

## Testing the clock shift

A clock that is a few milliseconds off gives a wrong reply only if a query falls just after a sample and does not wait. So the simulation now
compares every engine's bounds on each station's clock with the truth, at every step. I made each mistake below by hand, and ran 300 seeds.

| mistake | seeds that failed when only replies were judged | with the bounds checked |
| --- | --- | --- |
| the shift has the wrong sign, or is zero | 6, 2 | 91, 92 |
| the shift is taken from the wrong end of its range | 0 | 81 |
| briefed frames are shifted the wrong way, or not at all | 4, 4 | 20, 15 |
| a dossier's time is shifted the wrong way, or not at all | 1, 1 | 85, 82 |
| a dossier is taken to have arrived at once | 0 | 78 |
| a dossier's doubt has the wrong sign, or is left out | 0, 0 | 131, 120 |
| the new leader keeps the shift with the wrong sign, or drops it | 0, 0 | 0, 0 |
| it passes the shift on to its own heir with the wrong sign, or drops it | 1, 1 | 0, 0 |

The last four put echoes hours out, so frames are refused or tell nothing. They fail `TestRollingRestartRefusesNothingAndNeedsNoSnapshot`.

## A sensor put back in service

`TestInventoryChangesThroughAFollower` began to fail on some runs, with the sensor blocking a query until its deadline. We first suspected the
cached tallies, and then took passing runs for a cure. Run 24 at a time, it failed 37 times in 48. Changing a mark dropped the sensor's evidence but
kept its promise, so a round waited for a vouch that the station had already sent. The mark now drops the promise too, and the round probes. It then passed 48 times in 48.
