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

## Results on a busy machine

These are the first runs of the finished code on the built-in grid at scale 0.1: 10,000 sensors, with 200 queries a second for 45 or 50 s. Everything shared four cores with other work.
No reply in any of them was wrong, late, stale, backwards or dropped. A cost in brackets is from a run that was not valid.

| seed | sensors | valid | bad refusals | answered after the warm-up | cost a second | field over 50 ms behind |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | devices | yes | 0 | 100% | 917 | 0% |
| 1 | devices, 5% lost | no | 105 | 96.5% | (2,950) | 0% |
| 7 | simulated | yes | 0 | 100% | 645 | 0% |
| 7 | devices | no | 427 | 89.4% | (5,885) | 11.6% |
| 7 | devices, 5% lost | no | 134 | 96.7% | (2,773) | 0% |

Replay of another site of that size had cost 902 without loss and 3,093 with it. The field and its devices took about two cores, where simulated sensors take 0.2.

## Results on a quiet machine

These are all the runs on an otherwise idle machine of 32 cores (AMD EPYC), with seeds that had not been used at this size:

    bracket bench --sensor-link --sensor-loss LOSS --scale 0.1 --qps 200 --duration 60s --seed SEED

Each had 10,000 devices and about 12,000 queries, half of them after the warm-up. No reply was wrong, late, stale, backwards or dropped, and the field was never 50 ms behind.

| seed | loss | valid | all refusals | bad refusals | answered after the warm-up | p99 | cost a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 0 | yes | 10 | 1 | 99.98% | 140 ms | 858 |
| 102 | 0 | yes | 3 | 1 | 99.98% | 142 ms | 839 |
| 103 | 0 | yes | 4 | 0 | 100% | 137 ms | 874 |
| 101 | 5% | no | 423 | 181 | 97.0% | 282 ms | (2,824) |
| 102 | 5% | no | 444 | 185 | 97.0% | 284 ms | (2,911) |
| 103 | 5% | no | 368 | 147 | 97.5% | 284 ms | (2,900) |

The field and its devices took 2.5 to 2.7 cores, and up to 4.3 GB. Nearly all that loss adds is station cost, which rose from about 550 to about 2,500.
On the busy machine, the first ten seconds of seed 1 had 702 refusals, which we had put down to the link. Here whole runs had at most 10, so a shortage of CPU is the likelier cause.

## Could the short cuts harm a real site?

- **Throwaway keys** were at first a method of any site. They are not entered in the authority's record, so a key whose folder was lost could never have been revoked. `CreateThrowaway` now makes an authority of its own, in a folder that must be new.
- **`FixedCredentials`** is off unless a Go program sets it, and `bracket sensor` has no flag for it. The station's certificate is still checked, and the station still follows a device's revocation.
  But the device would miss its station's revocation, which the option's comment had not said.

## Left

- We did not run more than 200 queries a second, or run seed 7 again on the quiet machine.
- Loss causes needless refusals, as it does in replay.
- The devices get a fixed time to connect. On a starved machine, the workload begins before they all have.
- Each device takes an ephemeral port, hence the limit of 25,000. We have not run more than 10,000. `bracket hosts` does not run devices.
