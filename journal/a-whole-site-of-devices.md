# A whole site of devices

[The sensor link](the-sensor-link.md) had been judged under load only with its devices inside the field process. No checked run of a whole site had used the station's socket, DTLS, or the package `connect`.
`up --sensor-link` and `bench --sensor-link` now do.

## Where to cut

- **Real `bracket station` processes** would be the most faithful. But they have no meter, no faults and no record of acknowledgements, so the cost and the checker would have had to change. We did not build this.
- **A UDP relay that delays and loses packets** would strike handshakes too. But it cannot read what it carries, so it could not price it. We did not build this either.
- **We kept the simulated station, and gave it the real socket.** Each datagram passes through the same function as before, which prices, delays and loses it. Only its far end has changed.

So handshakes are never lost, and a datagram that the kernel drops on its way to the station is not priced. The kernel counted no such drops in the first runs, which were the most starved.
A device picks its true value by its own estimate of the station's clock, as it does in replay. The checker is not told when samples were really taken.

## What was in the way

| problem | how we knew | change |
| --- | --- | --- |
| Each key waited for the disk several times. | With 10,000 devices, the workload began after 94 s. | Throwaway keys are not synced. It began after 29 s, of which 22 s is for connecting. |
| Each device read and verified its credentials every second. | That was 56% of a device process's profile. | `FixedCredentials` reads them once. |
| No device got a session before time zero. | The field had carried 219,000 datagrams, with no signal or probe. Nearly every query of the first 15 s was refused. | A unit was frozen until its `frozenThrough`, which began as zero. It now begins as the present. Refusals fell from 3,361 to 704. |
| The field collected garbage every 6 s, for about half a second. | It was over 50 ms behind for 23% and 36% of two runs. | The field and the devices let their heaps grow to five times their size. The next four runs were never so far behind, but took 4 GB in place of 2.4. |

We first blamed the third on the busy machine. Then we guessed that first contacts wait for sample 0, and built a change that did nothing. Replay begins at time zero, so it could never have shown that bug.
The machine's other load varied, so the gain from the fourth change is not measured cleanly.

## Results

These are all the runs of the finished code on the built-in grid at scale 0.1: 10,000 sensors, with 200 queries a second for 45 or 50 s. Everything shared four cores with other work.
No reply in any of them was wrong, late, stale, backwards or dropped. A cost in brackets is from a run that was not valid.

| seed | sensors | valid | bad refusals | answered after the warm-up | cost a second | field over 50 ms behind |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | devices | yes | 0 | 100% | 917 | 0% |
| 1 | devices, 5% lost | no | 105 | 96.5% | (2,950) | 0% |
| 7 | simulated | yes | 0 | 100% | 645 | 0% |
| 7 | devices | no | 427 | 89.4% | (5,885) | 11.6% |
| 7 | devices, 5% lost | no | 134 | 96.7% | (2,773) | 0% |

Replay of another site of that size had cost 902 without loss and 3,093 with it. The field and its devices took about two cores, where simulated sensors take 0.2.

## Left

- Run `internal/lab/bench/devices.sh` on a quiet machine with more cores. We do not know whether other work or a collection put the field behind on seed 7.
- The first ten seconds still have refusals: 702 of about 2,000 queries on seed 1. Replay has some too.
- Loss causes needless refusals, as it does in replay.
- The devices get a fixed time to connect. On a starved machine, the workload begins before they all have.
- Each device takes an ephemeral port, hence the limit of 25,000. We have not run more than 10,000. `bracket hosts` does not run devices.
