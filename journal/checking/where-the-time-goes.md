# Where the time goes

## The question

We knew how long replies take, but not how long they must take, nor what they wait for. One run of the main job on many machines is dear, so that one run has to measure it all.
[`bracket hosts run`](../../docs/real-machines.md) now does, and prints it ahead of its verdict.

## The method

**Machines.** Each host reads `/proc/stat` five times a second, for the cores that it may use. *Computing* is user time, and *sending* is the kernel's and its interrupts'. *On disk* is idle time in which something waits for a disk.
A reading took 0.4 ms on a machine of 32 cores, which is 0.2% of one, and six minutes of them are 59 kB. The kernel counts in steps of 10 ms, so the shares of a phase under half a second are rough.

**Phases.** Each host's time counts from its own start, and the shares are of the time up to the 90% point. The steady state leaves out the warm-up, each fault, and the 10 s after that.

| phase | from | until | limit |
| --- | --- | --- | --- |
| loaded | its command's start | it has the workload, or as a server takes queries | The CPU time that it used, spread over all its cores. That shows waiting, and not needless work. |
| linked to all | the announcement of time zero, the last server's restart, or a parting's end | each of its processes has a link to every server | Three round trips: TCP, TLS and the greeting. |
| every sensor heard | the announcement | each of its sensors has had a first report acknowledged | Five round trips, and that of its slowest sensor. |
| stations moved | the lost server's last sign of life, which is up to 100 ms early | it uses another server | One round trip. |
| stations heard | a parting's end, or the restart that makes a majority | its last station has a snapshot or an overdue frame acknowledged | Four round trips. |

A round trip is the median of the hosts' quickest to the first sender. For the last five hosts of a phase, and the median one, the report has their shares, their number of sensors, their slowest sensor, and any fault.

**Queries.** One in six has `"timed": true`, and its reply then says what it waited for. The planner and the server read the clock at each change of state. What is left of the caller's time is put down to the network.
The waits are means of the middle tenth of a class, and of its slowest 1%. So the second add up to more than the 99th percentile. A timed reply takes 4 µs more to write and read, and other queries pay only a test of a flag.

**A query's limit** is one round trip for the caller, and then the longer of one between the servers and the wait for the field.
A sensor that can jump may be anywhere after each sample, until its signal has reached its station. So we list the members whose signals were on their way when the query was sent, with the workload's phases and delays.
We leave out the slowest for as long as their limits fit the accuracy, and the next is the wait. Sensors with a `max_rate` are taken never to need hearing, and no probe is counted.
That makes it a true floor, but a loose one for counts and maxima of temperatures, which all have rates.

**Field cost** already has its floor. On `day` that is [6,700 a second](../planning/field-cost-against-its-targets.md) with today's bands and no probe, of which [4,000 are vouches](../planning/fewer-vouches.md#the-floor).

## On 500 machines

This is the main job: 100,000 sensors, 3,000 queries a second and six minutes of `day`, under TLS and with the brief's faults (f2054367, seed 9902). **The brief has 1,000 machines, but 500 was the most that could be had.**
Five servers and one sender had eight cores each, and 494 field hosts had one. A round trip was 3.5 ms. The machines were virtual, and their traffic went through tunnels that used their own cores.
**The run was [not valid](the-last-runs-on-real-machines.md#does-the-briefs-own-test-pass),** by two late replies and one class in ten seconds. Neither moves the times below, but its cost is no figure for the manual.

The job lasts as long as its workload, so its time is that of its phases and its queries. Times are in milliseconds. The shares are percent computing, sending, on disk, stolen and idle, up to the 90% point.

| phase | hosts | limit | half | 90% | last | servers | field | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| field loaded | 494 | 1,541 | 781 | 981 | 1,635 | 2/4/0/5/89 | 62/16/0/2/21 | A slower machine: it was busy throughout, with the same work. |
| servers loaded | 5 | 676 | 7,249 | 8,140 | 8,140 | 3/6/0/13/78 | 5/2/0/1/93 | Waiting for others, to start and to found the cluster. It was 95% idle. |
| linked to all | 494 | 10 | 1,171 | 1,731 | 1,769 | 12/19/0/26/44 | 3/4/0/4/89 | Waiting: 4,940 links open at once. No tail. |
| every sensor heard | 494 | 136 | 3,047 | 4,561 | 5,092 | 7/16/0/23/54 | 2/3/0/4/91 | Waiting, most likely for their turn in the first wave of reads. The last was 94% idle, with as many sensors as the median. |
| parting: stations heard | 25 | 14 | 271 | 679 | 866 | 8/15/0/29/47 | 2/2/0/4/92 | Waiting, 88% idle, most likely for the next try to connect. |
| parting: linked to all | 25 | 10 | 1,367 | 1,673 | 1,721 | 8/15/0/28/49 | 2/2/0/5/92 | The same. |
| loss: stations moved | 217 | 3.5 | 125 | 129 | 134 | 7/12/0/24/57 | 2/2/0/5/91 | No tail. Up to 100 ms of this is the measure's own. |
| loss: server loaded | 1 | 624 | 2,423 | 2,423 | 2,423 | 8/14/0/24/53 | 2/2/0/5/92 | |
| loss: linked to all | 494 | 10 | 1,384 | 8,864 | **17,809** | 7/14/0/24/54 | 2/2/0/5/92 | The fault: a spare link is silent, and learns of it only when it next sends. One host's log has the reset 16 s after the restart. |
| blackout: servers loaded | 5 | 1,171 | 3,672 | 4,599 | 4,599 | 10/16/0/19/55 | 2/2/0/5/91 | A slower machine: its host took 46% of its time. |
| blackout: linked to all | 494 | 10 | 2,513 | 2,575 | 2,620 | 8/14/0/18/60 | 2/2/0/5/91 | Waiting for the servers. No tail. |
| blackout: stations heard | 494 | 14 | 3,807 | 5,095 | 5,190 | 10/16/0/18/56 | 2/2/0/5/91 | Waiting for the servers, 96% idle. |
| steady, for 236 s | | | | | | 7/15/0/27/51 | 2/2/0/4/92 | The sender's shares were 5/8/0/8/79. |

The limit of a phase is its slowest host's, which is why the median field host loaded sooner.

| queries | | limit | took | network | admission | majority | turn | computing | vouches | probes | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all 707,672 steady ones | typical | 6.9 | 76 | 4.5 | 1.4 | 11 | 4.9 | 0.1 | 53 | 0 | 0.4 |
| | slowest 1% | 76 | 181 | 5.6 | 1.5 | 13 | 10 | 0.8 | 196 | 15 | 6.3 |
| sum in 200 | typical | 6.9 | 73 | 4.4 | 1.4 | 11 | 3.5 | 0.1 | 52 | 0 | 0.3 |
| | slowest 1% | 47 | 131 | 12 | 1.8 | 19 | 9.6 | 0.3 | 96 | 1.1 | 6.5 |
| min in 200 | typical | 37 | 80 | 4.5 | 1.4 | 11 | 4.0 | 0.1 | 58 | 0 | 0.3 |
| | slowest 1% | 84 | 136 | 12 | 1.8 | 17 | 7.3 | 0.3 | 105 | 0.2 | 6.6 |
| count in 200 | typical | 6.9 | 52 | 4.8 | 1.5 | 12 | 1.2 | 0.5 | 32 | 0 | 0.3 |
| | slowest 1% | 6.9 | 133 | 11 | 1.8 | 17 | 2.4 | 1.5 | 105 | 1.3 | 10 |
| 282,739 in and after faults | typical | 6.9 | 91 | 5.2 | 1.4 | 13 | 7.5 | 0.2 | 62 | 0.1 | 0.8 |
| | slowest 1% | 76 | 670 | 3.0 | 4.5 | 22 | 133 | 1.2 | 536 | 14 | 889 |

Field cost was 7,452 a second in the calm from 300 to 355 s, which is 1.11 times its floor. With the faults it was 9,774. It was 59,000 in the second in which 5% of the sensors turned slow, and about 33,000 while they stayed so.

**The machines mostly waited.** A server computed for 7% of its time, and lost four times that to its host. A typical query is at 11 times its limit, and the slowest 1% at 2.4 times. So the gains that are left are in how the machines coordinate:

1. **Slow sensors** multiply field cost by 4.5, and their onset is what failed this run. That is the main job's own number, so it comes first.
2. **A blackout** refuses queries for 8.1 s, of which the power was off for 2.4. The servers are 55% idle meanwhile. They [listen for up to 3 s](a-thousand-machines.md#tracing-the-second-run) before they found, which guards against a second cluster.
3. **Hearing a majority** takes 11 ms against a round trip of 3.5, and 19 ms [at five million sensors](the-last-runs-on-real-machines.md#is-five-million-valid-with-that-client).
4. **Vouches** are most of each query, and [are the price of a low field cost](#the-largest-gap-and-what-stands-in-the-way).

The long tail of relinking cost no answer, since those links were spares. For those seconds, though, a host had four servers to move to, and not five.

## On one machine

This is `day` at full size under TLS, for 300 s with seed 9505 (960e6a9a). Three servers shared three cores, two field hosts of ten processes shared one, and the sender had one. One server was killed at 140 s, and all at 210 s.

**The run was not valid, so its figures are only a guide.** No reply was wrong, but 128 were late, and six classes failed between 120 and 200 s. The machine's host took 13% of the servers' time in the steady state, and half of it around the loss.
Hosts that share a core have the same shares, so this run says nothing about long tails.

| phase, in ms | hosts | limit | half | 90% and last | servers | field |
| --- | --- | --- | --- | --- | --- | --- |
| field loaded | 2 | 659 | 699 | 706 | 16/8/1/0/75 | 72/21/0/0/7 |
| servers loaded | 3 | 1,875 | 3,535 | 3,558 | 27/26/1/10/37 | 16/9/0/5/70 |
| linked to all | 2 | 0.9 | 115 | 210 | 44/18/3/2/32 | 55/43/0/0/2 |
| every sensor heard | 2 | 112 | 4,976 | 4,978 | 37/15/0/22/26 | 69/21/0/8/2 |
| loss: stations moved | 2 | 0.3 | 107 | 129 | 27/12/0/50/12 | 35/6/0/57/2 |
| loss: server loaded | 1 | 1,440 | 2,704 | 2,704 | 41/12/0/41/6 | 48/10/0/38/5 |
| loss: linked to all | 2 | 0.9 | 991 | 993 | 39/12/0/41/7 | 55/11/0/29/6 |
| blackout: servers loaded | 3 | 1,229 | 2,040 | 2,079 | 46/14/0/0/40 | 51/6/0/0/43 |
| blackout: linked to all | 2 | 0.9 | 600 | 629 | 64/12/1/0/23 | 57/4/0/0/39 |
| blackout: stations heard | 2 | 1.2 | 2,332 | 2,353 | 50/13/0/0/36 | 54/6/0/0/40 |
| steady, for 238 s | | | | | 45/15/0/13/26 | 58/13/0/10/19 |

The shares are percent computing, sending, on disk, stolen and idle. The sender's were 25/12/0/15/48 in the steady state. Field cost was 7,097 a second, which is 1.06 times its floor.

| steady queries, in ms | | limit | took | network | admission | barrier | turn | computing | the field | other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all 714,843 | median | 2.9 | 66 | 2.1 | 1.6 | 5.3 | 3.0 | 0.1 | 53 | 0.5 |
| | p99 | 62 | 197 | 12 | 7.1 | 29 | 46 | 2.2 | 158 | 13 |
| sum in 200 | median | 5.2 | 60 | 2.0 | 1.6 | 5.1 | 1.6 | 0.1 | 49 | 0.4 |
| | p99 | 47 | 165 | 8.0 | 3.3 | 17 | 6.9 | 0.2 | 42 | 104 |
| count in 500 | median | 0.6 | 107 | 1.7 | 1.4 | 4.2 | 2.6 | 0.8 | 96 | 0.5 |
| | p99 | 0.6 | 195 | 18 | 11 | 47 | 54 | 5.0 | 90 | 13 |
| min in 1,000 | median | 29 | 66 | 2.0 | 1.6 | 5.0 | 4.8 | 0.1 | 52 | 0.5 |
| | p99 | 76 | 242 | 13 | 8.9 | 35 | 93 | 1.3 | 129 | 21 |
| avg in 2,000 | median | 11 | 66 | 2.0 | 1.7 | 5.3 | 4.5 | 0.1 | 52 | 0.5 |
| | p99 | 51 | 239 | 9.3 | 6.2 | 31 | 77 | 2.0 | 155 | 26 |
| max in 2,000 | median | 0.6 | 37 | 5.3 | 3.5 | 13 | 4.2 | 1.2 | 15 | 1.0 |
| | p99 | 0.6 | 378 | 16 | 12 | 42 | 97 | 5.8 | 232 | 69 |

"Other" is writing, an earlier try at another server, and replies that the engine did not finish. A site of this size has one partition, so nothing waits for others.

We made three more runs, and none was valid. Two had five servers on the same three cores. With 100 field processes the median was 75 ms, and with 1,000 it was 79 ms. Vouches or probes were 55 and 61 ms of that.
The third was like the one above, and its median was 130 ms. Other programs shared the cores of the last two.

## The largest gap, and what stands in the way

**A typical query waits for vouches.** The field is 53 of its 66 ms, against a limit of 3. Computing is 0.1 ms, so no faster engine would show in the median.

A station vouches once for each sample, when the slowest of its sensors has signalled. A feeder's sum is spread over about 40 stations, and one of those has nearly always just taken a sample.
We put that rule into the model of the limit, with no other delay (seed 9503, 7,000 queries).

| median and p99 of the wait for the field, in ms | sum | min | avg |
| --- | --- | --- | --- |
| the limit: each signal is passed on at once | 6, 47 | 31, 77 | 13, 47 |
| the same, with no sensor left out | 28, 77 | 31, 77 | 28, 83 |
| one vouch a sample, after the station's slowest signal | 41, 87 | 48, 87 | 49, 91 |
| measured, the median only | 49 | 52 | 52 |

So the median is within 1.5 times what one vouch a sample allows, and **the rest of the gap is the price of low field cost.** Those vouches are already 4,000 of the 7,097.
A second, earlier one from each station would add up to 4,000 more, to save a sum at most 35 ms of a deadline that it already meets. The brief puts cost first, so we stop here.
A count needs its stations' vouches too, but has thousands of stations, and so waits for about the slowest of all. Whether rates could spare it that is not measured.

What is left without a price is the barrier and admission, 7 ms together against a round trip of 0.3. The slowest 1% here also waited for the barrier and their turn, on cores that were shared and robbed.
Among the phases, the cold start is furthest from its limit in seconds. The one core of the simulated field was full throughout, so only separate machines can say what the servers add.

## Options, and wrong guesses

- **A metric for each wait** was the first idea. It gives only means, cannot be matched with the caller's own time, and dies with its server. The reply can do all three, and serves a caller who asks why one query was slow.
- **Acknowledgements cannot time a server's loss.** With over 100 links a server holds them back for up to 1.5 s. So the field notes when it moves, in the line that it already wrote each second.
- **We first blamed probes for any wait in which one was under way.** That gave counts 61 ms of probes. But 98% of counts had sent none, and took the same 106 ms as those that had: among 48,000 sensors, someone's probe is always out.
  Probes now get only what they add once the vouches are in. A later run gave counts 83 ms of vouches and 0.3 of probes. The table above is from before that, and so joins the two.
- **We expected the cold start to begin with the first query.** The servers read every sensor once as soon as its station links, and 95% had been heard before time zero.
