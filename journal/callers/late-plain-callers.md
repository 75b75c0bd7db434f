# Why plain callers were late in a crowd

## The problem

`trip` with `--plain` had 645 to 3,598 late replies on 32 quiet cores of an AMD machine, at d92c87f0 and since. The guess was a cold start's rush of connections at the servers.
On a Xeon machine the same seed was valid, with 80 ms to spare. So it had to be traced where it failed.

## The trace

A throwaway build noted the times of each try: begun, written, read by the handler, replied, and read by the sender. These are medians in ms, for the first tries of 200 ms queries on seed 7101.

| crowd | until the server read it | in the server | from the server's write until the sender had read it |
| --- | --- | --- | --- |
| At 28 s, two runs | under 1 | 24; 25 | **90; 113** |
| The cold start, three runs of 8 s | under 1 | 70; 104; 101 | 228; 2; 204 |

The servers were in time, and **the sender was at fault**, in three ways.

- It was saturated, and sent its queries up to 360 ms late. Go reads few sockets while every thread has work, so replies lay unread. The sender then asked the next server, which trebled its own work.
- It opened its connections one at a time, and had 650 to 1,035 of the 3,000 to each server by time zero. The rest were dialled in the first crowd, where a second try took 160 ms to be written.
- In `evening`, 13,000 queries leave at once. The sender ran out of its 20,000 files, and took that for a failure of every server.

None of this would happen to 400 scripts on their own machines.

## The sender now

It asks the same servers at the same times, opens as many connections ahead as it always meant to, and is judged by the same checker.

- A query writes its own request, and each connection keeps one goroutine that reads. Before, each try began a goroutine and grew its stack.
- No query waits on the context's channel, whose lock all shared. Sockets pass by the scheduler, as a server's do. A reply is decoded in one pass less.
- A reply that has come is taken before a timer that has fired.
- With no file to spare, a try waits for a connection. That wait counts against its deadline.

These were measured only together. In runs of 9 s on the AMD machine, the sender's lag at p99 fell from about 320 ms to 7 to 16.

| sender's threads | valid runs | late replies | median wait to be read in the cold start, ms |
| --- | --- | --- | --- |
| 8, as before the changes | 0 of 3 | 656 to 808 | up to 228 |
| 8 | 3 of 4 | 3 | 20 to 27 |
| 12 | 1 of 1 | | 0 |
| **16** | 4 of 4 | | 0 to 7 |
| 24 | 2 of 3 | 28 | 0 to 13 |

## The stories on 32 quiet cores

These are at full size, for 36 to 38 s with the cold start, so only 6 to 8 s follow the warm-up. No reply was wrong. Each cell is one run, unless it says otherwise.

| | Go client | `--plain` |
| --- | --- | --- |
| `trip`, seed 7401 | | **valid three times in three**; 0, 0 and 2 bad refusals |
| The same, with d92c87f0's servers and this sender | | not valid: 1 late, 891 bad refusals, and a worst class of 92.1% |
| `trip`, seed 7302, with each query sent again by a second caller | valid | |
| The same seed, once, under TLS by `bracket hosts` on loopback | valid | |
| `clouds`, `heatwave` and `storm`, seed 7303 | valid | valid |
| `evening` | valid | valid, once the sender waited for files |
| `market` | valid | **not valid** |

So the sender accounts for nearly all of d92c87f0's late replies, and the servers' changes for the refusals.

## What remains

A cold start leaves plain callers little room. Each server gets 15,000 requests in 200 ms, since every query is asked three times, and it collects its garbage twice meanwhile. Replies that are due at 175 ms leave as late as 190.
Of five runs of 17 s on seed 7301, one had 192 late replies, all in the first second. Its servers took a third more CPU time than in the same run ten minutes before, so the host was probably slow.

`market` with `--plain` was not valid on real processes: 198 refusals were too wide, and the worst class was 98.0% good. The same seed is valid in replay with either caller. It is traced below.

Forwarding a plain query to its question's home server was not built. In a warm crowd the servers took 25 ms over the queries that came back late, so it would have mended nothing.

## Why `market` was not valid

A throwaway sender went on reading each query's other tries after it had taken a refusal. At a third of the size, about 65 of 3,100 refusals had beaten an answer, and 220 a much tighter refusal.
The script gives each later try only what is left of the deadline. A station that needs 759 ms is then too slow for the third try, which rightly says so, and the script took that for the whole query's reply.
With no lag the first try usually ends first, so replay was valid. On real processes the most lagged of the servers ends first, since it keeps the widest margin.

| seed 7303, `--plain`, 32 cores | bad refusals | seconds that the cores waited for their host |
| --- | --- | --- |
| As it was | 301 | 168 |
| No wider margin after a stall | 11, and one late reply | 88 |
| Later tries send `spent_ms` and `age_ms`, as the manual says | 0 | 17 |
| **A refusal waits for the tries before it** | 3 | 0.3 |

The host's noise differs so much that these rows prove little by themselves. The trace is the evidence.

**The sender was changed, and not the servers.** The checker held the refusal of a 599 ms request to the yardstick of a 1,000 ms one, whose own reply had been thrown away.
The script still sends the same requests at the same times, with no `spent_ms`, and the checker is the same. A server cannot tell such a try from a new query, and holding every early refusal back would slow all plain callers.
The script now also stops waiting 20 ms before its deadline, and not 5, if it holds such a refusal or no server has been sent its query.

A wrong guess: the real sender rounds a later try's deadline down, so that it might end first. A replay in which those ended 3 ms sooner had no bad refusal.

On quiet cores, `trip` (seed 9103) and `evening` (9104) were then valid with `--plain`, once each. Two things remain.

- **`market` on seed 9102 was not valid,** with 1,095 bad refusals. Most were shed at once by all three servers, from 32 to 37 s, while a carrier's 1.3 s had every query asked three times.
  A timed replay of it is valid, and fails if work takes twice as long. So we take it that the engines were full, and no one step stood out in a profile. That run came before admission lost its fixed prices.
- **`hosts run --plain` under TLS, with a blackout,** had 939 late replies. Nearly all were the sender's own refusals, as the servers came back and every script shook hands at once on the one machine. Its worst class was 98.7% good, against about 97% before.
