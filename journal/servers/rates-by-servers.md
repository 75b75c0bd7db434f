# Rates by the number of servers

**Problem.** Taking the leader off the answer path was meant to let five servers take three times what one does, at no more field cost. Neither had been measured.

## Field cost of five servers

`day` for 70 s on one machine of 8 cores, in turn with the single leader, `1a302e4`. All six runs were valid, each by its own rule.

| seed | single leader | five servers, `58b4fa2` | ratio |
| --- | --- | --- | --- |
| 41 | 7,218 | 6,993 | 0.97 |
| 42 | 7,335 | 7,022 | 0.96 |
| 43 | 7,437 | 7,083 | 0.95 |

## The highest rate

Each server had two cores of a 4-core machine of its own, over TLS. The field and the sender shared a machine of 8. Stale readings were not checked. The sliced site is the outside generator's site 8.
Every figure is one run; there was no time for three. First the rate rose steadily for 50 s after the warm-up, at `58b4fa2`. Cells are queries a second in each 10 s, with the worst class where that failed.

| | | | | | |
| --- | --- | --- | --- | --- | --- |
| sliced, 1 server (beside the field, an earlier build) | 642 | 1,015 | 1,635: 96% | 2,566: 94% | 4,146: 88% |
| sliced, 3 | 988 | 1,500 | 2,209: 98.7% | 3,335: 98.6% | 5,070: 95% |
| sliced, 5 | 1,302 | 1,984 | 3,056 | 4,766 | 7,454: 89% |
| sliced, 3 of four cores | 2,457 | 3,520 | 4,991 | 7,131: 98.6% | 10,256: 98.2% |
| `day`, 1 (beside the field, an earlier build) | 12,002 | 17,264: 97% | 24,547: 90% | 35,257: 43% | 50,358: 5% |
| `day`, 1 | 9,857 | 11,764 | 14,121 | 16,833 | 20,120 |
| `day`, 3 | 11,948 | 16,736 | 23,554 | 33,130 | 46,475: 4 late |
| `day`, 5 | 17,592 | 23,975 | 32,563 | the sender fell behind | |

Then steady runs of 40 s, at `7d2c208`. Load began a few seconds after the field had connected.

| | rate | late in the warm-up | after it | cores a server |
| --- | --- | --- | --- | --- |
| sliced, 1 | 1,159; 1,568 | 0; 0 | valid; valid | 0.9; 1.1 |
| sliced, 3 | 3,127; 4,694 | 90; 829 | 98.0%, with one server hung; 90% | 0.9 to 1.5 |
| sliced, 5 | 3,616; 4,694; 6,228 | 81; 326; 1,256 | valid; valid; 98.4% | 0.9 to 1.3 |
| sliced, 3 of four cores | 6,228; 9,325; 9,325 | 0; 802; 272 | all valid | 1.3 to 1.9 |
| `day`, 1 | 22,000; 30,000 | 469; 3,549 | valid; 98.4% | 1.3 at the first |
| `day`, 3 | 45,000 | 376 | the sender fell behind | 0.8 to 1.2 |
| `day`, 5 | 40,000 | 85 | the sender fell behind | 0.7 to 1.0 |
| `day`, 5, two senders | 70,000 | 876 | no class failed and none was late, but see below | |

On the sliced site five servers took 3.0 times the highest valid rate that one was tried at. One was not pushed until it failed on this build, so the true ratio may be lower.

**The second sender's judge found 2,525 wrong replies** at 70,000. It was the only sender not on the field's machine, and its clock proved to be 71 ms ahead, where I had allowed 40.
The five that it printed were all sent 71 to 76 ms after a whole second, and the sender beside the field had none. So I put them down to the clock, but the replies were not kept and judged again. That run does not count.

**What limits each.** With one server it is the engine's single goroutine, mostly in the planner: 0.75 of a core at 22,000 of `day`, and 0.65 at 1,568 sliced.
With three or five on `day` it was my sender, at about 40,000. On the sliced site it is the engine still. A third of its time, with five, goes on frames and prices that every server repeats,
and classes fail while it is only 55 to 65% busy, so the cause is probably bursts.

**The hung server.** One profile showed 5 s inside one call of `planProbes`, and 3.3 GB. A plan was followed by another while any probe was new, and a probe is new
once it would leave 400 ms after the last. So a plan that takes that long to leave can follow itself for ever. Only a probe that asks for other samples now counts.

## Restarts and changes of inventory

`day` for 70 s on 8 cores at `7d2c208`, seeds 41 to 43, in turn. All six runs were valid. Calm seconds had about 0.1 refusals.

| | refusals that followed | seconds to take effect |
| --- | --- | --- |
| SIGTERM of servers 1, 2 and 3, 9 s apart | 2, 1, 0; 2, 0, 0; 0, 0, 0 | |
| a label of 80 sensors, twice a run | 0 in all six | 0.17 to 0.26 |
| a label of 48,000 | 0, 0, 0 | 0.71 to 0.84 |
| one sensor's `max`, twice a run | 8, 3; 30, 9; 15, 2 | 0.84 to 1.2 |
| adding a sensor; retiring it | 0, 1, 1; 1, 2, 2 | 1.4 to 1.9 |

Two earlier restarts at `c940166` had 0, 0, 0 and 0, 2, 0 extra. I did not trace those few. A changed station loses its evidence until it has been probed again, which probably accounts for most after a `max`.
