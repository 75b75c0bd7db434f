# A woken holder polled beside its standby

**Who found it.** The check of the connectors, and that of clients' records, each by itself.

**How it showed.** The holder of a standby pair was paused for 20 s, and the standby took over. On waking the first sent a request on each serial line, and the standby took the replies. With a running clock that was one waking in ten. With a stopped one it was nearly all, and 32 to 141 of 144 registers were answered wrongly.

**The causes.** Only the driver's goroutine looked at the lease, and the pollers woke with it. And a lease lapses by its holder's clock, so one that stood still has not lapsed.

**The fix.** Each write to a device, and each connection, looks at the lease first.
For a stopped clock the standby must protect itself. The ledger notes a holder that lost its station by silence, until it lets go, restarts, or is stated to be stopped. Meanwhile, and for 10 s more, the station no longer goes by `sole_master`, so it reads a changed value again. On a serial line a change must also be followed at once by the reply to a marker, whose length varies.

| build, with the clock stopped | wakings with a wrong answer |
| --- | --- |
| reading again, alone | 6 of 6, with up to 105 registers |
| and the marker | 1 of 18, with 1 |
| and 10 s more | 1 of 23, with 3 |
| and varying lengths | 0 of 24 |

**Wrong guesses.** I took the outvoting of strays to be enough. But a serial server that queues two foreign requests makes every reply two places late, so both repeats agree on the last block's value. And the woken process sends markers too, which passed for the standby's own.

**What I decided against.** The woken process could look for the standby's replies in its socket. But a paused machine's kernel has received nothing either.

**What it costs.** After a takeover from a silent holder, a changed value takes two requests, or three on a serial line, until that holder is heard or `bracket process stopped` is run. The log says so. A unit whose stray replies were seen is unknown for at least 10 s, as before.

**What is left** has no complete fix. A process whose clocks all stood still has the same bytes as one that never paused, so it will send its next request. Asking a server before each one only moves the pause to just after the answer. The standby has the same bytes as if that process were dead, and no serial device can be told to refuse it. So only waiting for an operator is safe, which is to have no standby.
A unit that hears only the woken process, twice in a row, can still pass off a value that does not stand out. So can one that ignores every marker. That is `TestKnownBugWaryStationTakesRepliesThatDoNotStandOut`.

**The tests.** `TestNoRequestLeavesOnceTheLeaseHasEnded`, `TestStandbyIsWaryOfASilentHolderUntilThatHasLetGo`, and `TestWaryStationTakesNoReplyOfAProcessThatWakes`, which fails on half of its seeds with no marker. For sound equipment there is `TestWaryStationReadsAMeterThatJumps`.

## The second reader's verdict

**The argument holds, but it covered less than was left.** A pause can fall between any check and its write, so the request cannot be prevented. If the unit also misses the standby's requests, the replies are those of a meter that changed.
But at first only a jump was followed by a marker. Two queued requests of the woken process, with none lost, then passed off another register in 4 of 40 wakings, if its value was near. Those bytes do differ, since two more replies are still to come.
Every change is now followed by a marker, and that gave 0 of 40. `TestWaryStationTakesNoQueuedRepliesThatLookLikeAChange` failed before. A serial line of moving values that was over a third full now falls behind while it is wary, where that took a half.
