# Refusals in `tail`

The [audit](../checking/independent-audit.md) of `tail`, seed 21, found 21 replies that were not good at `42a9317`, 168 at `12acabb` and 246 at `5530891`.
It looked like a regression. It was other work on the machine, to which this workload is very sensitive. No code was changed.

## How we knew

We ran `audit/one-machine.sh` on 8 cores of a 32-core virtual machine, alternating the commits. About 266,000 replies are judged in a run.

| replies that were not good | `42a9317` | `5530891` |
| --- | --- | --- |
| on an idle machine | 21, 29, 20 | 31, 27, 29 |
| on a shared machine, with uneven work on the other cores and at times on two of the eight | 241 (failed), 79 | 608 (failed; under a profiler), 646 (failed), 96 |
| `bracket replay`, in virtual time | 24 | 34; with three other seeds for the delays, 24, 27, 24 |

The first idle run of `42a9317` also failed, for one reply of the cold start that was 2.1 ms late while the recorder stalled.
Three runs cannot rule out a rise of a few replies, but there is no tenfold one.

The shared runs do not compare the commits. In the two worst, the host withheld 0.23 and 0.32 of the 8 cores from 30 to 92 s (`steal` in `/proc/stat`), and
in the others at most 0.03. So cores of its own do not shield a run.

## The cause

All of the rise is one kind of reply: `overloaded` with version 0, which a server makes from the physical limits when it
[gives up on the engine](../callers/deadline-margins.md). They come in bursts, nearly all while sensors are slow or cut, and most at the start or end of a fault.

| recording | not good | the server gave up early | it gave up at the usual time | the engine's own refusals |
| --- | --- | --- | --- | --- |
| `29f5cd6` | 111 | 91 | 5 | 15 |
| `12acabb` | 168 | 143 | 14 | 11 |
| `5530891` | 246 | 151 | 70 | 25 |

For a 200 ms query the engine has until 165 ms, and the server gives up at 175. After a timer has fired over 5 ms late, the server gives up sooner,
from 135 ms on, [so as not to be late](../callers/sending-30000-queries-a-second.md). The engine is not told. In `tail` it often waits that long for a slow or silent
sensor: in the replay, about 20,000 of these queries get their reply after 135 ms, most at 140. One late timer can cost all of those that fall due in the next 100 ms.

In one more run on the shared machine, the servers logged each reply that came after they had given up. There were 1,533 after the warm-up, and 1,381 of them followed a late
timer. Of the 1,296 with a 200 ms deadline, 995 came before 175 ms. Half of the rest came while 5% of the sensors were cut. The engine's steps then often took 12 to 35 ms,
and its replies to other servers leave only when a step ends. A run keeps 5 to 6 of its 8 cores busy.

## Options

None was clearly better. For the first, two busy loops ran on the same 8 cores of the idle machine from 25 s on, and the versions alternated.
Costs and answers are from replays with four seeds.

| option | not good, beside the busy loops | not good, in the replay | field cost/s | answers |
| --- | --- | --- | --- | --- |
| as it is | 122, 73, 183 (failed) | 24 to 34 | 10,849 to 11,054 | 278,482 to 278,771 |
| wait for sensors that are known to be slow until 125 ms, not 140 | 95, 81, 94 | 21 to 36 | 10,846 to 11,058 | 278,051 to 278,285 |
| that, and for silent ones until 125 ms, not 155 | not run | 27 to 40 | 10,901 to 11,184 | 277,861 to 278,125 |

- **The shorter wait for slow sensors** gives up about 430 answers on every machine, for a gain on a busy one that lies within the runs' spread. It left the cost, answers and bad
  refusals of `day`, `adhoc` and `storm` as they were.
- **The shorter wait for silent ones** also cost more with each seed, by 0.8% on average.
- **Naming a refusal's blockers** took a fifth of the engine's goroutine from 45 to 75 s. Skipping the stations that have none changed no figure of the replay, but cut that work only
  from 3.4 to 3.0 s, of the engine's 56. Its two runs on the shared machine had 188 and 36 not good, which that machine's noise could explain. Much of the rest is building the lists of names.
- **Giving up early less readily** would save most of these replies, but that rule is what keeps a starved server on time. A wide refusal breaks no promise, and a late one does. Not tried.
- **Telling the engine** that a server gives up early would give a tight refusal in place of a wide one. The queries at risk were forwarded before the timer was late, so it
  needs a new message between servers, or a much longer memory of late timers. Not tried.

## Wrong guesses

- That the pacer or the gathering of frames was to blame, since they came between the two commits. The idle runs have both.
- That the refusals which wait until 140 ms were most of the loss, since they are five sixths of those at risk. Moving them 15 ms earlier did not remove most of it.
