# One stopped clock makes an old sample look new: one rule, and a search for the kind

## The problem

Stopped clocks had been mended [several](bug-23-clocks-that-stand-still.md) [times](bug-new-new-process-hides-a-stop.md). A check on real processes then found four more forms.

| what stood still | what was believed | how wrong |
| --- | --- | --- |
| A field machine, for 2 s | An on-demand read had aged by the station's clock. | The live value was missed for 8 s. |
| A lone server, as its second server started | The first peer could speak for the time before it. | A sample that was replaced 1.4 s earlier. |
| A server, before another copied from it | The copy needed no allowance for its source's clock. | Up to 100 ms. |
| A gateway, while a frame was under way | The gateway's clock had measured the echo's age. | Up to 69 ms, on a server that never stopped. |

In each, one clock alone had measured some part of an age.

## The search came first

The simulation had passed, for three reasons. Its stops were drawn by the time of day, so they seldom fell within a copy. All its routes were equally quick, so no round trip hid a stop.
And it judged only which sample was picked, although a bound that is wrong by 20 ms picks the right one-second sample 98 times in 100.

Now messages set off the stops, and the rarest messages do so most often. Routes can be slow one way. Each reply's bounds on the stations' clocks must hold at one true instant.
The old code failed 12 of the first 1,000 seeds. In five of them a reply joined terms that were true at different instants, up to 310 ms apart.

Simulated values stand still with their machine, so they cannot show the first form. `TestReadsAgeWhileTheirStationsClockStandsStill` searches with live values. The old code failed 58 of its 60 seeds.

## The rule

An age is bounded only by two machines' clocks that each span all of it, and the greater counts.

- **The first clock is the replying server's.** Every frame and copy is dated from a message of that server's own which surely came before it. Each hop adds how long it held that message. A hop whose clock stood still adds too little, which only makes the fact seem older.
- **The second is a witness's.** `clock.Witnesses` keeps what each witness has gained on the server's clock. A gain of up to 4 ms rides with each check. A larger one is added once to the doubt about all that was dated earlier.
  A new witness starts by owing everything, and is excused only what an older one rules out. Peers and field processes feed the same type.
- **A station and a server judge each other.** The bounds at an instant are the hull of what the frames before it and after it give. Only the upper bound had been treated so.
- **A live read** widens by whatever its station's clock has fallen behind the server's.

That replaced `TrustedFrom` on every moment, peer and entry, `allowedTwice`, the 10 ms that a newcomer could hide, the counting of doubts, and the reset for slowed links.
The code is longer all the same, by about 200 lines, since it now keeps each witness's past round trips.

## Where the rule had to bend

**As stated, it refuses what a lone server owes on slow links.** A check proves only that no more than its round trip was lost. Between servers that is a few milliseconds, and was already allowed for.
A lone server's witness may be 760 ms away. These are the refusals on healthy links in the simulation, at the longest round trips at which answers are owed:

| round trip and deadline | the rule as stated | with a steady witness |
| --- | --- | --- |
| 120 of 200 ms, ten processes | 41 of 200 | at most 2 |
| 120 of 200 ms, exact | 46 of 500 | at most 5 |
| 360 of 500 ms, exact | 139 of 500 | at most 5 |
| 760 of 1,000 ms, exact | 500 of 500 | at most 5 |

The last column is the tests' limits, which were not changed. A field witness is `Steady`: 20 ms of its round trip is allowed for, and so is any rise of either bound on its clock.
A stop raises both. To hide one, the link must become quicker one way and slower the other at that moment. The old rule was fooled by the first change alone.

**The planner cannot have one confirmed instant.** That would have deleted `planner/unchecked.go`. But a round that begins only after the check takes two round trips.
It refused 200 of 200 queries at 120 of 200 ms, and 1,000 of 1,000 at 300 of 500 ms. So the round still runs beside the check. The planner is no longer told whether it is alone, only how far the clock has been checked.

## A witness on the server's own machine

A process now tells a hash of its kernel's boot id, and a lone server prefers any witness with another. A query about local stations alone needs no check, since their samples stand still with the server.
The search showed at once that this is false for a second try, whose age the client measured. It is false for live values too. Both now wait for the distant witness.
With no such witness nothing can tell, so the search sends no second tries to a lone server on a shared machine.

The case `two-clocks-stand-still` still failed. Its three processes share one real kernel, so nothing shows that the far one is on another machine. When that one was shown another boot id, the case held.
Asking every process of a query would make it hold as written. That was not built, since it costs an exchange for each process and gains nothing on a real machine.

## The independent check

A tester that had not written the rule agreed that this case shows only the stated assumption. With distinct boot ids, 0 of 3 replies were wrong, unless the server and its witness both stopped. So the case and its rigs were removed.

It judged 17,800 replies across 188 stops with its own checker, and 14,980 across 25 stops in the soak. None was wrong. It did not try links that change their speed in a stop, or stops inside a copy.

It also found these:

- A stop of a field machine [marked a sound rate as broken](a-pause-breaks-a-rate.md).
- The manual said that a lone server loses its rates when it "hears no field process". It also does when it hears only those on its own machine, once it knows of another. That is sound, so the manual was corrected.
- Two tests had become looser. One skipped the instant before a station's first frame, and now demands the limits there. The replicas' rig dropped every loss that was settled with no witness, and now drops only that of the first peer.

## What it costs

Each cell gives the last release and then this one, from one replay at a tenth of full size, with about 360,000 queries. All 24 runs were valid.
The new build also has the other changes that were made since that release.

| workload | servers | refusals | field cost a second | field bytes a second |
| --- | --- | --- | --- | --- |
| `day` | 1 | 1 to 0 | 996 to 1,002 | 12,232 to 12,393 |
| `day` | 3 | 0 to 0 | 914 to 910 | 13,960 to 13,322 |
| `storm` | 1 | 0 to 0 | 1,157 to 1,194 | 9,788 to 9,905 |
| `storm` | 3 | 0 to 0 | 1,094 to 1,095 | 9,349 to 9,239 |
| `adhoc` | 1 | 3 to 2 | 4,961 to 4,992 | 66,123 to 66,321 |
| `adhoc` | 3 | 0 to 1 | 5,017 to 5,025 | 88,548 to 88,128 |
| `tail` | 1 | 76,232 to 76,603 | 4,504 to 4,393 | 37,238 to 36,438 |
| `tail` | 3 | 76,729 to 76,305 | 4,233 to 4,330 | 46,829 to 46,817 |
| `failover` | 1 | 1 to 0 | 996 to 1,002 | 12,232 to 12,393 |
| `failover` | 3 | 11,373 to 11,263 | 1,284 to 1,386 | 22,813 to 23,932 |
| `lone` | 1 | 0 to 2 | 19,250 to 19,365 | 41,210 to 32,171 |
| `lone` | 3 | 1 to 0 | 19,158 to 19,071 | 69,364 to 59,252 |

The 8% on `failover` with three servers is not explained. The first version gave 1,196 there, so single runs differ by more than that.

The first version cost more, in four ways that no test showed:

| cause | cost | mended by |
| --- | --- | --- |
| A lone round doubled the last check's allowance, which now includes the round trip. | 67 probes a second on `day`, in place of 46. | Doubling only the part that had changed. |
| More instants fell just before a sample, so the deadline for vouches wavered by a millisecond, and each change sent a new lease. | 17,323 bytes a second, in place of 12,232. | Rounding that deadline to 20 ms. |
| A message that left in the same tick as a loss was settled counted as before it. A returning server so dropped the clocks in its copy. | 10 refusals in `failover`. | Counting it as after. |
| Nothing is now known of an instant before a station's first frame, and rounds gave such a station up. | About 500 `too_slow` after a blackout, in place of 170. | Moving the round at once: 101. |

My guess for the last was that the first snapshots came before the servers could date them. Most do. But serving 8 ms later, so that all had dates, changed nothing: 512 for 502. That was taken out again.
A gateway instead asks such a station for one more frame.

## Other finds

- Three old bounds are kept for each station, and the newest was joined to the third. After three stops, every fresh read then seemed a second old. The two that cost least to join are now joined.
- One seed of the first 5,000 refused on a healed site, through no fault of a clock. A request for a vouch moved the start of a row past the sample that a probe was waiting for.

## Left

- The search stops one machine in a run. Two that stop one after the other, within the life of one sample or read, are outside the rule and were not searched.
- A lone round that moves its instant takes no second check unless a frame has raised a bound by over 4 ms. So it can join stations that far apart.
- A stop of a station is remembered for at least 10 s. A `sampled_after` that names an older reply could take a sample from before the stop for one from after it. This is argued, and was not seen.
