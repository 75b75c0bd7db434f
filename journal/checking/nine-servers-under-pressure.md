# Nine servers, in the round on pressure

Each question was written here before machines were borrowed for it.

## What still stops five million sensors?

Five million sensors and their field do not fit on 32 cores. And no run on one machine shows what d92c87f0 did on nine: it refused 14.5% of queries while its servers were 55% busy.
Since then, refusals share their blame, a server's nodes take their turns together, probes are paced by the field's links, and one gate admits queries.
We want to know whether five million is now valid. If not, we want the profile of a real server, and the seconds and classes that fail, while there is time to act on them.

The smallest cluster for that has nine servers and three senders of eight cores, and 16 field hosts of four cores with six processes each.

Both runs had the built-in grid at 30,000 queries a second, in 50 partitions and under TLS, with no fault. Every reply was judged, with 5 ms allowed between clocks.

**The first run was spoilt** (234ac6f5, seed 8201). The host of the registry's leader took half of its time, so the first import lasted 90 s, and ended 50 s after the start that we had chosen.
Nothing was wrong. With the queries already running, the site went from no answers to 97% in about ten seconds, so the overload no longer feeds itself.
Clocks that were set once had drifted by up to 11 ms in four minutes, which is more than the judge allowed.

We then added six machines, measured the stolen time on all, and dropped nine of the worst. That left 13 field hosts. Each clock was steered throughout, and ended within 2 ms of the first server's.

**The second run was not valid, but near** (c823dac5, seed 8202, 80 s).

| | d92c87f0, on other machines | c823dac5 |
| --- | --- | --- |
| refused after 30 s | 14.5% | 0.41% |
| refused in the first 5 s | over half | about 9%; 34% in the first second, and under 1% from the third |
| wrong, stale, backwards or dropped | not judged | 0 of 2,399,868 |
| late | not judged | 2,662, and none in the first 8 s |
| failing classes | not judged | one: sums of 200 ms from 40 s, at 97.9% |
| cores in each server | 3.1 | 2.4 to 3.5 |
| resident memory | about 7 GB | 6.8 to 7.7 GB |
| median of the 200 ms queries | 114 ms | 92 ms |

The field cost 191,000 a second, and carried 7.2 MB/s. That is from a run that was not valid, so it is no figure for the manual.

Nearly all the late replies fell in seconds 40, 41 and 49. The hosts of two senders took up to 44% of their time then, and one in a thousand queries left over 300 ms behind its time.
By their own counts those two senders had 1,496 and 817 late replies. The third, whose host took 2 to 19%, had one. The failing class is of the same ten seconds.
So the senders' machines are the likely cause, but that is not proven: two servers were also being profiled from second 45, and one lost a fifth of its time throughout.

**Wrong guesses.** We expected the cold start to be what failed. And we took ten seconds' measure of stolen time for a guide to the next five minutes: the worst sender had shown 5%.

**For the next loan.** Let the machines choose the start once the import has ended. Use four or five senders, so that each has less to catch up on after a stall. Take profiles in a run of their own.

## Is five million valid now, and what stops ten?

Since that loan the machines choose their own start, frames pass with fewer copies, and the client avoids a server that stutters. Ten million has never been run, and does not fit on one machine.
We took nine servers and four senders of eight cores, and 16 field hosts of four. Each machine logged its stolen time every second. This question was in the plan for the round, but was written here only after the loan.

**Five million was not valid** (29650b71, seed 9021, 80 s). No reply of 2,400,165 was wrong.
One sender's host took over half of its time for most of the run. That sender fell up to 1.6 s behind, and had about 54,000 late replies. The steadiest sender had one, in the first second.
The first sender had 2% of its queries refused, two thirds of them in ten seconds in which a field host was losing a third to two thirds of its cores. The servers' machines used 3.3 to 4.7 cores, tunnels included.

**Ten million was not valid** (2af22ec5, seed 9022, 100 s). The three steadiest machines were the senders. One server lost its power at 46 s, and was started again 6 s later.

| | measured | target |
| --- | --- | --- |
| wrong, stale, backwards or dropped | 0 of 2,997,872 | 0 |
| late | 259, most of them in the first 20 s at one sender | 0 |
| answered after 30 s | 94.4% | |
| worst class | 63%: counts of 500 ms from 60 s | 99% |
| one server's process, before the fault | 3.3 cores; 4.9 GB live, 12 GB resident | 2.5 cores; 5 GB live |
| the first import | about 85 s, and 15 GB resident | |

What stops it, in order of size:

- **The loss and return of a server.** About 8% of queries were refused from 50 to 80 s, against 1 to 2% in the 20 s before. The returning server's host took 40% of its time, so we cannot say how much is Bracket's.
- **Stolen time.** Three servers and four field hosts lost about a fifth or more of theirs. The judge takes a simulated sensor to be prompt even while its host is frozen.
- **The cold start,** which refused about 12% of queries for 20 s.
- **CPU.** The profile is flat. Taking frames is 17% of it, system calls 9%, decoding 7% and reading the parts of queries 7%.

## Is five million valid on machines that are left alone?

Each failure so far had a machine that was losing a third of its time or more. Such machines mostly stay so from one run to the next, and about half are steady.
So the next loan has 20 large machines and 20 small ones. A trial of 30 s chooses the steadiest three as senders, the next nine as servers, and 14 field hosts. That shows what Bracket itself lacks, if anything.

**It was not valid, and the machines were not left alone** (1e3f92fb, seed 9023, 70 s). The sender that had been the steadiest of all in the trial then lost 28% of its time, and four field hosts lost 27 to 45%.

| | first sender | second | third |
| --- | --- | --- | --- |
| time stolen | 28% | 10% | 1% |
| late replies, of 700,000 | about 55,000 | 22 | 0 |

So the servers were on time for a caller that was itself running. No reply of 2,100,777 was wrong. From 25 to 50 s, 0.4% of the first sender's queries were refused.
From 50 to 60 s about 40% of all were, mostly as `too_slow`. The field was over 20 ms behind for 4% of the whole run, so its hosts are the likely cause, but we did not match them second by second.

We gave the machines back after that one run, since repeating it would only have been a wait for luck.
**Wrong guess,** for the second time: that a machine which is steady in a trial stays so. Five million needs about 26 machines to be steady together for 80 s, and these are not.
A valid run needs machines with cores of their own, or a lab that tells the judge when a simulated sensor's host was frozen. The second changes the checker, so it needs a second reader, and we did not do it.
