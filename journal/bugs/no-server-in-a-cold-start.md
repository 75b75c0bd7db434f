# One `no_server` in a cold start

**The problem.** On 1,000 real machines, two runs of `day` through the Go client were each not valid because of one reply in 539,257.
A query with a deadline of 200 ms, sent in the first 60 ms, ended at 192 ms as `no_server`. The streams had been idle for 70 s, every selector was new, and the first probes filled the servers' network.

**The two fixes below were not tried on 1,000 machines.** Each has a test that fails without it. The cause is inferred from the senders' records, and the failure itself was not reproduced.

## What the records show

We began by asking why an interim refusal, a reply and a last try had all failed to come. That was the wrong question, because no interim refusal was ever due.

Both queries asked for an explanation, which only about one query in eighty does. Each had 300 sensors. The timetable puts such a reply at 1.2 ms of work, and only replies of up to 1 ms had an interim refusal.
So these two depended on a reply of some 45 kB, which may leave as late as 174 ms. The client's last try went at 180 ms in both runs, since its move to 163 ms does not apply to explained queries.

The four records that we kept hold six explained queries of 200 ms from the first 60 ms. Two ended as `no_server`, and a third got its reply at 192 ms.
Of the other queries of 200 ms in the first 400 ms, about 1,170, none took more than 184 ms.

| option | cost | decision |
| --- | --- | --- |
| Send an interim refusal without its explanation. | Almost none, at any size. | We built it and dropped it. The contract says that `explain` adds each sensor, and the audit convicts a refusal from the evidence that has no explanation. |
| Ask another server sooner. | A second server works on each slow explained query, and has the same full network. | Not built. |
| Send a whole interim refusal before a reply of up to 5 ms of work, which is about 1,250 explained sensors. | Encoding one of 300 sensors took 0.27 ms. Of some 22,000 queries of 200 ms in each record, at most 14 to 20 would have had one more. | **Kept.** |

That refusal leaves at 134 ms, so it has 58 ms to arrive where the reply had 18. A server that is short of CPU does not bring it forward, as it does a brief one, because it would then encode many more.
The rule covers lists and groups of the same weight. Longer replies still have no interim refusal. The test is `TestExplainedQueryHasAnInterimRefusalUnlessItIsHuge`.

## The three first guesses

**A new selector got status 503 and no refusal.** This is ruled out for these two queries. A search meets the limiter only after 32,768 steps.
We resolved both selectors on a new catalog of the built-in grid, with no time left and a caller that was a minute in debt. Neither paused, and both were found.

It is real for large selectors: `count(temperature > 95)` and `sum(load)` were both turned away in that trial. We left that as it is, and the manual describes it.
Bounds need the very search that the server has no room for. It could refuse without bounds, which tells a caller no more than `no_server` does, but would stop the Go client from taking the whole server for unready.
We did not build that. The status is released behaviour, and `CheckPausing` checks a request's other fields only after its search. Those checks must move first, or a mistaken request would be recorded as a refusal.

**The first lines after an idle spell hide their delay.** This was real, though nothing shows that it struck here. A stream forgets the offset between the two clocks after a second, and the oldest line of the next read then set the new one.
A query that was read together with a line sent 60 ms later was refused 235 ms after it was sent. The newest line of a read is now noted first, which makes that 175 ms, and costs one more parsed line for each read.
The test is `TestFirstLinesOfAStreamAreDatedByTheNewestThatCameWithThem`.

A delay that all the lines of that first read share is still unseen, beyond what the kernel reports. Keeping the old offset would show it, but a client whose machine had slept would then have its queries refused at once.

**The interim refusal goes early only when the lag is known to be high.** This is true, but it was not the cause, since every query that had one ended on time.
Always sending it at 85 ms would make five to seven times as many: 5,006 to 7,733 replies in each record took over 85 ms, and 758 to 1,114 took over 135 ms. We left it.

## Plain callers are still late

`known/late-in-a-cold-start.case` still fails. Its callers use POST, which neither fix touches. In alternate runs of about 6,800 replies, 47, 115 and 71 were late before, and 43, 96 and 44 after.
[Its own entry](bug-42-cold-starts.md) has what was tried.

## The README's first `curl` query

On two cores, that query was seen refused just after `bracket up`, where 2807d74 had answered it. We started each build 27 times, on two cores of a busy machine.

| queries refused, all as `too_slow` | today | 2807d74 |
| --- | --- | --- |
| the first, 0 to 10 s after the start, partly beside builds and tests on the same cores | 5 of 7 | 3 of 7 |
| the first, 0 to 4 s after the start | 1 of 8 | 1 of 8 |
| the first, at once, with `explain` | 0 of 12 | 0 of 12 |
| the same question about 20 other lines, after each start of the second row | 0 of 160 | 10 of 160 |

Both builds refuse it now and then, and these numbers show no regression. They are too few to rule out a small one.
One late sensor is enough to leave a minimum at its physical limit, and today's refusal in the second row named a single blocker. We did not trace why that sensor was late.
