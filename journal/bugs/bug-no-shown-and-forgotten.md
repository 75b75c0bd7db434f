# A "no" was shown, and then forgotten

**How it showed.** A server showed a standing decision's "no", and was cut off. Another showed `holds` 1.5 s later, with a `for_ms` of 5,000.
With only one link cut, a server showed `holds` 0.5 s after it had itself shown the "no", in about half of the trials.

**Cause.** A result was shown by whoever had it, and the newest won whole. A server that had missed the "no" counted on from its last yes.
[Posting a "no" sooner](bug-new-lost-no-keeps-holding.md) had only made that rarer.

**The rule.** A decision's result is shown once a majority holds it. A server holds a result only if it is certainly later than the last that it held, and first cuts its runs to fit that one.
The majorities of a "no" and of a later yes share a server, which has either cut the yes or never held the "no".

| option | verdict |
| --- | --- |
| Start `for_ms` again at each change of asker | Safe, but drops every true alarm at each loss of a server. |
| Wait for a majority only for a "no" | The first sketch. A parted server's yes is the wrong result, and needs no majority there, so the cut link stays open. |
| Put each round in the registry's log | Not built. Up to 10,000 entries a second, and no alarm during an election or on full disks. |
| A majority in memory for every result of a decision | Chosen. Other questions have no runs, and are shown at once. |

Three things follow from the rule.

- **Order must be certain.** A result now carries the earliest and the latest time at which it can have been asked. A change of asker can take a round trip off a run, where it used to add a trip.
- **A restarted server has forgotten its votes.** It counts again once half of the servers have told it everything. If nothing can be asked without it, it assumes a "no" at its own start.
  That is the one new case in which a true alarm starts again: with three servers, a restart while another is away.
- **The history shows a "no" too,** so its record waits until some server has shown it.

**The search.** `simulation_test.go` aims most faults at the moment when a "no" is first shown. The old rule failed in 139 of 200 seeds with overlapping faults, and in 135 of 200 with single faults,
three of them by a dropped alarm. It is judged with no tolerance, so some of those are only the added trip. The new rule passes 5,000 seeds of each kind that were not used while it was written.

| part taken out | seeds that fail |
| --- | --- |
| the majority | 204 of 400 |
| holding back the record | 11 of 400 |
| the holder's cut | 4 of 400 |
| the latest time at which a round was asked | 1 of 400 |
| a restarted server's wait | 0 of 400, and 16 of 1,000 once a fault restarted a server beside one that had been cut off |
| its cut by older results that come later | 0 of 1,000, so that has a test of its own |
| learning of askers through a third server | 0 of 400. It stays, since two askers across a cut link would ask twice, and lose a round trip of each run in every round. |

**Wrong guesses.**

- A held-back record was first written when a later result agreed with it. In 8 of 200 seeds a run had spanned that "no" and ended meanwhile. Now the server that shows a "no" tells its asker.
- That word was first kept for one round (11 of 800 seeds lost a record), and then for four (1 of 1,000). It is now kept only for rounds that the asker has not itself shown.
- A server that was paused during a round finished it as if its run began there, and then cut the others' runs to fit. That dropped a true alarm in 2 of 5,000 seeds. Only an absence before the round now counts.
- Three servers that returned together each asked everything, and each held its own result, so none had a majority for a second. A server now announces itself 0.1 s before it asks.

**Cost,** in virtual time on links with no delay, from the end of a round that says no. Each figure is the median, and then the worst.

| until it is shown | before | now, with 3 servers | with 5 |
| --- | --- | --- | --- |
| at the asker | 0 ms | 30, 55 ms | 30, 55 ms |
| at every server | 20, 105 ms | 30, 55 ms | 45, 80 ms |

Each round of a decision adds two short messages for each peer. Results now name their question by a digest, in place of its JSON. The special early post of a "no" is gone.

**Since then.** This search had no clock that drifts or stops, and no change of members. [A later entry](standing-through-members-and-stops.md) adds them.
