# A million sensors

## The problem

With 1,000,000 sensors no run was valid at any rate. The leader's one goroutine was full, and [no one thing filled it](following-the-bottleneck.md).
Figures here are from single runs of `day` at 30,000 queries/s, on AMD EPYC virtual machines whose speeds differ by half.

Two tools did most of the work. One was `bracket replay`, patched to time the engine and to count its calls. The other was the
same with virtual time advanced by the engine's real time, which shows overload on four cores. Neither patch is committed.

## Less work

| step | engine's time for one second of load, in replay | commit |
| --- | --- | --- |
| at first | 2.5 to 2.9 s | `b98026b` |
| frames keep one sketch of each sensor; hot counts pass over a packed roll; other hot rounds copy no tallies | 2.1 to 2.3 s | |
| prefetching batches of parts, rounds and frames | 1.4 to 1.6 s | `e0afe95` |

We expected the first step to be most of the gain. It removed much work, and the profile was still one cache miss after another.
So we measured the machine: following pointers through 4 to 64 MB took 180 to 190 ns a step, but independent reads of 16 MB or
more took 11 ns each. That decided for prefetching. Go has no instruction for it, and a load kept alive with `runtime.KeepAlive`
goes through an interface, so `fetch` has ten lines of assembly for amd64 and for arm64. Only the first was run.

Huge pages were in the second row's build, and were taken out. They cut a dependent read in 512 MB from 354 to 242 ns, made
no difference to independent ones, and made the memory seven times slower to touch the first time.

Pushing each frame's changes to the questions over it was considered and not built. A hot count's rounds already share one
settling of each station in each sample, so that would move the work without removing it.

## Three ways to collapse

Faster code did not make a valid run. Each of these was a stable state in which nearly every query was refused.

| what we saw | cause | what we did |
| --- | --- | --- |
| 80 rounds and 8,000 glances a second. | Work was charged at nominal prices, with a markup learned from long steps. Glances cost several times their price, and the markup blamed the rounds. | Time the work with a stopwatch that the server passes in. That deleted twelve prices and the markup. |
| No count ever became hot, so each read all its sensors. | Heat counted rounds, and a question that is held back has few. | Count queries. |
| The cold start never ended. | A queued probe counted as sent. It became overdue in the queue, was planned again, and the new entry cancelled the old. This may be why an earlier cold start took 33 s. | A queued probe has the time of its turn, and one pass handles at most 65,536 sensors. |

We had thought that nominal prices were needed for the simulation to be deterministic. It only needs a stopwatch of its own.

The first two runs on separate machines still collapsed. In the first, inputs got under a tenth of the loop's time. Large rounds now
wait while inputs do.

## More cores

Then a fast machine kept up only at times, and a slower one did not. A step now has two parts that several goroutines can share, when
the loop is over 30% busy: applying frames, split by station, and reading evidence, split by question. Replies, plans and the policy
stay on one, in a fixed order.

| build | after the leader was killed |
| --- | --- |
| one goroutine | 30% or more refused for the 15 s that were left |
| reads shared (`f29ef05`) | refusals for 6 s, then in bursts |
| frames too (`63e7b80`), and a new leader's first second trimmed (`821b562`) | refusals for 0.9 s |

The first two successors were the slowest of the five machines and the third was the fastest, so this overstates the gain.

## Whole runs

These are `day` with seed 4 for 120 s, on five servers of 8 cores with TLS, and with the leader killed at 75 s. Only one machine could
be had for the field, so a part of it ran beside the sender in the first row, and beside two followers in the others.

| commit | queries/s | result | what we did next |
| --- | --- | --- | --- |
| `719b557` | 30,000 | 108 late at the kill; refusals for 1.25 s | Move the field off the sender's machine. |
| `53f4826` | 30,000 | not valid: late replies in the cold start and at the kill; refusals for 1.25 s | The snapshots were in after 0.53 s, and small questions then got 5 ms in every 40 to 120. They now get 20, and new counts with time to spare wait. |
| `8d05b09` | 30,000 | not valid: none late, but 8 classes failed, the worst at 95.6% | From 60 s on, a third of the large counts' rounds made a plan for a few probes each. A busy engine now leaves up to 40% of their accuracy spare. Six goroutines instead of four. |
| `8d05b09` | 3,000 | valid; worst class 99.52% | |
| `8cda18a`, before its rebase | 30,000 | valid; worst class 99.88% | |
| `8cda18a` | 30,000 | not valid: worst class 99.89%, but 865 late at the kill. Those examined were the client's own refusals, on a machine that had lost 0.7 cores to its host earlier in the run. | |
| `8cda18a` | 30,000 | not valid: 223 late at the kill, and three classes at 94%. The sender missed the first 3 s of the warm-up. | |

The last two changes went in together, and the leader's machine was also quieter (no stolen time, against 8%), so we cannot say what
each was worth. No run had a wrong, backward or dropped reply. Stale ones were looked for in the two valid runs, and there were none.

One more run is left out of the table: its servers still had another seed's inventory on their disks, so every sum was refused.

## The late replies at the kill

A run at `e6bc94d` had 4 late replies, all sent just before the kill, and all ending within the same millisecond. So they had been waiting for
something, not for their own timers. Each change of a server's health told every query in the client under one lock, which a query also needed in
order to return. With a map that needs no such lock, the next run had none late at the kill, but one `no_server` refusal in the cold start.
Three runs at `8568196` were then all valid. Four runs are too few to be sure that the lock was the cause.

We suspected the leader's garbage collection of the gap at 35 s. Its marking took 20 to 50 ms, which is too short, and the gap did not return.

## What it did to `adhoc`

Fixed shares of real time gave its new thresholds a quarter, and with the engine's time scaled by 1.5 its worst class fell to 88% good.
Handing idle time to whoever wants it gave 99.4%.

Most of the rest were queries that got a second instant with too little time left. A sensor on a sample boundary took up some of the
accuracy, and no new plan followed, because the expected width of the others had not changed. Planning on the shortfall instead took
the replay of seed 1 from 313 bad refusals to 59, and the worst class from 99.19% to 99.84%, for 0.1% more field cost.

## Still missed at `8cda18a`

- At the kill, the client's timers can fire late, since hundreds of its queries end together.
- In two of the last four runs at 30,000 queries/s, a quarter second's queries were refused at 35 s, which fails three classes. Others had
  such a gap at 17 or 18 s, in the warm-up. The times repeat, so it is probably ours and not the host's. We did not find the cause.
- The cold start refuses most counts for 13 to 15 s, while 480,000 sensors get their first probe.
- The engine's goroutine is 70 to 90% busy at this load. The slowest of the five machines did not keep up when it led, on earlier builds.
- A first start from the 55 MB inventory, with every server given the file, once went through elections for 45 s, and a server reached 4.3 GB
  in two such starts. We now collect garbage before making an engine's memory ready, and the two first starts since then peaked at 2.8 GB.

## On other machines

The three valid runs were at `8568196`, on seed 4, which we had tuned on. Field cost was 63,073 to 63,536. Later we ran the same test on two fresh sets of machines,
with the field on machines of its own. No reply was wrong, and no run was valid.

| set | seed | commit | late | worst class | refusals after the kill, ms | the sender's longest stall, ms |
| --- | --- | --- | --- | --- | --- | --- |
| a | 4 | `3288b73` | 24 | 99.5% | 1,315 | 77; it also began 3.6 s late |
| a | 4 | `3288b73` | 929 | 97.8% | 1,060 | 304; it also began late |
| a | 4 | `f701e07` | 722 | 99.6% | 1,141 | 189 |
| a | 4 | `a3c1c0f` | 43 | 98.7% | 1,390 | 44 |
| b | 21 | `42a9317` | 12 | 99.8% | 1,135 | 148 |
| b | 21 | `42a9317` | 892 | 99.4% | 1,119 | 448 |

In set a the first leader's host took 0.3 to 0.9 of a core from it, and the newer builds still throttled their probes on a site of 12 processes.
The release that had passed failed there too. Several stalls came 54 to 67 s into the run. We suspect the sender's first collection of its garbage, and did not prove it.
The next step is to send from several machines, so that the test measures the servers.

## On one quiet machine

`bracket bench --servers 5` ran the same workload and kill alone on 32 cores, without TLS. The third release (`2da445c`) and `9dae6cc` ran alternately.

| | `2da445c` | `9dae6cc` |
| --- | --- | --- |
| valid | no, no, no | no, no, yes |
| the least to spare, ms | -368, -19, -8 | -26, -31, 2 |
| the sender's longest stall, ms | 464, 26, 100 | 102, 111, 89 |
| refusals after the kill, ms | 956, 879, 700 | 709, 791, 768 |
| the first leader's peak, MB | 5,055, 4,907, 4,992 | 5,310, 5,203, 3,708 |

**The 5 GB was not the load.** It came before the first query. Every server had `--inventory`, and after 5 s each follower sent the leader its own copy of the file.
The leader read them all at once, and the collector set its next goal at twice that. It now reads one at a time. Five idle servers started alternately, three times each way:

| | before | after |
| --- | --- | --- |
| the largest server, MB | 3,918, 3,367, 3,946 | 2,568, 2,541, 2,018 |
| until all were ready, s | 8, 11, 20 | 7, 7, 13 |
| elections | 1, 2, 5 | 1, 1, 3 |

In one traced run, all the late replies that we read ended within 4 ms of each other, at about the time of a 33 ms collection in the leader. That is a second suspect, beside the sender.
