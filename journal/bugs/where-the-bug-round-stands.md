# Where the bug round stands

The numbers are those of the list of bugs at e5d2cb5c. [Known issues](../../docs/known-issues.md) has each open symptom, with its test. Of the 126 cases that the round began with, 119 held near its end. Three no longer apply, and have successors. The other four are in the rows of bugs 13, 20 and 26.

| bug | state |
| --- | --- |
| 1, moved meters | Fixed, and so are a second start beside a process that is cut off, a respelled address, and a serial unit that is split among processes. Still open: a clone that looks like its twin, a restore or a rebuild that knows nothing of a move, and 5 s of overlap while no server can write its log. |
| 2, 4 and 5, dates, ages and verdicts | Fixed. |
| 3, fed values | Fixed. Two old cases no longer apply, since their programs are now refused until they state a margin or `in_order`. Their successors hold. |
| 6 to 11, changes, alarms, alerts, summaries and the trail | Fixed. Two askers can still give a new hold two numbers, for a moment. |
| 12, misread files | Fixed, and a file that is ambiguous is refused by name. A DNP3 float with no `type` keeps its fraction, unless it jumps away and back during a comparison. |
| 13, known losses | Fixed, except for disks that take no write. [That is a trade](disks-that-take-no-write-are-a-trade.md), and a second reader agrees. |
| 14, 27 and 33, the other admitted rows | Mostly not reached. [Five rows of 14 were tried](../checking/five-admitted-rows-on-real-processes.md), and W24 is fixed. |
| 15 to 19, crashes, holes and blind partitions | Fixed. |
| 20, collapse under load | A data race, a restarted station, a long wait and the gate that stayed shut are fixed. The narrow field link is open. |
| 21 to 25, and 28 to 30 | Fixed. |
| 26, lost sensors and report numbers | Fixed in part. Report numbers at level 1, a retired sensor's rate, P8, P14 and P15 are open. |
| 31, tests that hide bugs | The bench's false alarm, T7 and the named seeds are fixed. The rest is open. |
| 32, the manual | Its pages agree. Most of the weakened promises are known issues again, and not fixed. |

## The narrow field link

This is the worst open outage. With a link of 110% of the site's need, 0 to 14% of queries were answered, and at 95%, 80% and 50% almost none. At 150%, one stall was enough to halve them.
Three causes were seen, and none has been tried: vouches are never shed, requests for vouches are not paced, and `pushShare` never rises.

## Leads

Nobody has shown these on real processes, unless it says so.

**Moves and the field**

- A move of 20,000 stations outlasts the 3 s of `someWaiting`, and tells the operator to stop a sound process.
- Seen once: a second copy of a process was killed and its stations were moved. They waited for its name for good, although a process of that name was linked.
- Not tried: a rollback around a move, and a claim of only some devices.
- `link.local` is never cleared if a server leaves the station's machine.
- A DNP3 marker that takes over a second may keep an outstation unread.
- A machine with no battery clock resumes its wall clock from its shutdown, so each reboot could break sound rates.
- Seeds of the feeding search that show the known loss with no gap: 13100122, 13100150, 13100285, 310043, 310098 and 310213. Seed 310127 shows the known lost read, and so it seems does 73100137, which passed at e5d2cb5c.
- A holder with no lease whose machine restarts just as its standby first returns may wait for its own dead start.
- Read, and not tried: a unit that moves whole and is split before its new station reads it, and stale heirs in a standby's folder after a restore.
- Seen: going back to servers that know no split units gives such a unit two masters, until it is joined.
- Two stalls of a station in a row might fake a burst of unstamped MQTT messages. DNP3's comparison of floats has met only mocks.
- Seen three times: when-asked meters were read twice in a period, on divided sites that had lost a majority.
- No tester has tried `GET /v1/clocks`, the last fixes of split units, or those of DNP3's comparison.

**The registry and access**

- A dry run and `GET /v1/level` check their token only before they wait.
- `State.Covers` wants all of an earlier state's revocations, but sign-outs lapse. After 12 hours a log that was set aside may be called not covered.
- `passEpoch` runs before a restore's checks, so a refused restore can cause an election.
- `audit --since` may miss entries of a leader whose clock is slow. `audit --follow` with a filter may miss what a restore adds.
- Seen: `GET /v1/questions/NAME` gives `edition`, and a PUT that keeps it gets 400.
- A summary's `change` takes "near either end" from a reach that has the present period, which is the shape of bug 10.

**Load and healing**

- Seen: aged runs are sometimes twice as dear. [The burst at each still](../planning/resting-between-searches.md#what-it-did-not-cure) is the likely cause.
- [The work on speed](../checking/where-the-work-on-speed-stands.md#leads) has left leads of its own.
- Cancelling does not pass through `bracket proxy`, or the Go client's shared stream. The token stays charged until the deadline.
- A stale `owedSince` may call a partition lost after two brief hopeless moments that are over 5 s apart.
- A link that lets one beat through in each 10 s is never timed as cut.
- A partition that answers from one current holder is still rebuilt after 10 s if the other two lag or are lost, which may cause a brief refusal.
- Healing seed 10000100777000216 refuses after the site has healed. Links of the field are counted, and not named, when a partition moves.
- Seen twice: with 100,000 standing groups on 5 cores, alarms stayed unknown for 25 to 70 s after a blackout. A late post is dropped in `Scheduler.hear`, and has everything sent again.
- Seen once: twenty standing questions with long labels left an unrelated alarm unknown. The limits count groups, and not their bytes.
- Adding standing questions slows to about 25 a second near 5,000.
- `bracket bench` without `--save` does not judge a refusal's reachable part.
- `TestLostFieldShowsAlthoughNobodyAsks` can fail on a crowded machine, as it did at e5d2cb5c.

**Not yet measured on quiet cores**

These are 60,000 queries a second with credentials, `--each` at full size, and the return of a large server now that its copy comes in smaller parts.
