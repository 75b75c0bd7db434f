# The last check of the promises

Someone who wrote none of Bracket ran real servers and field processes under load and faults, and judged all that their callers saw with a new checker.
It found one wrong answer, which was then fixed. On 94aed56b, **no reply was untrue, stale or backwards, and no change or sensor was lost.**
One change of the gate came later, and [part of the check](#after-the-change-of-the-gate) was repeated on it.
Lateness could not be judged finely, since two or three sites shared five cores.

## The method

Each run has three or five servers and three field processes, with a relay on every link between them. The relays hold, reset or narrow the traffic.
A site has either 193 Modbus points on mock meters, or 180 to 6,200 simulated sensors. The truth is the meters' own record of their reads, or the values that the simulated field was given.
The checker shares only the JSON types with Bracket. About half of the sites are divided, and some have credentials.

Four Go clients and a plain caller ask sums, counts, extremes, ranks, spreads, groups and decisions. The plain caller picks a server at random, so it also asks those that are paused or cut off.
Meanwhile an administrator edits labels and tokens, three alarms watch scripted temperatures, and an operator acknowledges them.

Some sensors are counters that only rise, ten times a second. They make promise 4 visible in the values themselves: no reply may lie wholly below one that had already come.

The whole check is 19 runs, and takes 19 minutes.

| runs | what is done |
| --- | --- |
| Random faults, 4 | Servers are killed, paused and cut off, one way or both, alone or with a field process. One, two or all restart, on current, old and empty disks. Field processes are killed, paused and cut off, and meters die. |
| Narrow links, 2 | The field needs 15 to 19 kB a second on each link, and gets 0.4 to 8. Meanwhile a caller asks exact sums of the whole site, and servers and field processes restart. |
| Floods, 2 | A caller offers up to 24,000 queries a second on streams. Then 900 others POST, beside callers that pipeline and hang up. Servers and a field process fail during each. |
| Healing, 3 | One server is lost for good, and then another is cut off for 85 s. Two of one partition are paused, cut off, put back on an old and an empty disk, and lost for good. A member is removed during a rebuild. |
| Stutters, 2 | One, two or all servers are stopped for tens of milliseconds at a time, under 24 sessions with deadlines of 100 to 300 ms. Another caller's own process keeps being stopped. |
| Older instants, 5 | Crowds gather at stills. Exact counts meet sensors that are slow, cut off, or moving at nearly their `max_rate`. Fresh and aged queries alternate on the counters. |
| Slow meters, 1 | Replies take up to 1.4 s, which is longer than the period of the when-asked points. |

After a reading of the changes since 1c03d9d3, the runs gained the exact counts, the stopped caller, the callers that hang up, `timed`, and floods of new sums that are alike.

## The promises, and the result on 94aed56b

The 19 runs had 194 faults and 1,341,366 replies. Of those, 638,251 were answers, and 467,786 were refusals with no bounds, mostly in floods.

| promise | how it was checked | judged | broken |
| --- | --- | --- | --- |
| 1. Every reply is true | One instant of the window must fit its bounds, groups, explanation, list and reachable part. An answer must be narrow enough, and a verdict must follow from the bounds. | 861,622 | 0 |
| 2. Every reply is on time | The Go client must return by the deadline, less any freeze of its own process. | 299,477 | [See below](#what-else-was-seen) |
| 3. What is acknowledged is kept | No explained report is older than one that the field had noted as acknowledged. | 217,368 | 0 |
| The same, outside the limits | Once a reply has named such a reading, every later one holds it. | 5,208 | 0 |
| 4. Replies never go backwards | Versions and report numbers never fall, across all callers and servers. | 692,117 | 0 |
| The same, by values | Rising counters never fall. | 321,792 | 0 |
| 5. No sensor is dropped | The count of sensors matches. One that has been lost for two periods and 0.5 s stands at its limits, or 5.5 s later if it has a rate. | with promise 1 | 0 |
| Second and third tries keep all that | These queries went to two servers, or to three or more. | 22,635 and 8,385 | 0 |
| An age opens the window only so far | The instant is within `max_age_ms`, `instant_age_ms` and 5 s. A refusal is fresh. Half of these answers were from before their query. | 199,415 | 0 |
| `sampled_after` uses new samples | No answer rests on a sample from before the query, or before the reply that it names. | 11,582 | 0 |
| A when-asked reading stands for one period | After that, a reply must allow the limits. A meter that nobody asks about is never read. | 7,903 | 0 |
| A reply has the inventory in force | Its version is no older than any edit that had returned, and its sensors are that version's. | with promise 1 | 0 |
| Alarms | None holds before its waiting time, or on a brief spike. None says `no` while hot, or inside its margin. | 616 holds, in 317,158 states | 0 |
| An acknowledgement belongs to one hold | It is on every server afterwards, and on no other hold. | 30,921 states | 0 |
| The audit trail has every change | Each that succeeded is there once, with its author, and none that was refused is. Old and new values form a chain that ends in the inventory. Each trail extends all earlier ones. | 1,428 changes, 952 trails | 0 |
| A revoked token stops within a second | It gets no answer from any server. | 5,936 | 0 |
| The record has what was said | A reply that is looked up has the same status, bounds and version. | 2,572 | 0 |
| A divided site heals | Within 85 s of a loss, no partition names a lost server. | 3 | 0 |
| A flood does not take the servers | The other callers' share of answers, in 5 s with no other fault. | 2 runs | 95% or more undivided, and 78% on five servers that were short of cores |

A further run of that code had devices on the sensor link, which lost 4% of its datagrams, and paused them and their station. It broke nothing in 18,595 replies, and nor did five more runs with ages, in 274,158.
On 86634e4c, a server came back on an old disk after 75 s, and got its partitions again ten minutes later, under faults. That broke nothing in 143,118.

## After the change of the gate

33be95e7 changed how names take turns at the gate. Eight of the 19 runs were repeated on 537f39ab, which has it, and their floods now used 400 names.
They were both floods, a crowd at stills, both undivided runs of random faults, a stutter, the exact counts and the alternating ages. Nothing was broken in 967,673 replies. Healing and the narrow links' own runs were not repeated.

That change may cost other callers some answers on a divided site that is short of cores. In three stretches of 5 s of the flood on streams, they had 40%, 30% and 8% beside another run, and 51%, 51% and 24% alone.
On 94aed56b, alone and with the same seed and names, they had 77%, 85% and 65%. That is one pair of runs on a busy machine, so it was only a lead.
We then ran the two builds side by side on quieter cores, twice, and swapped the cores. Before the change they had 55, 78, 36% and 69, 78, 52%. With it they had 59, 76, 41% and 66, 73, 52%. So it costs nothing that shows.

## The finds

**An aged answer could go back on an earlier reply.** A caller was told that a rising counter was 301 to 303, and 60 ms later that it was 297 to 300. Both were true at their own instants. It needed no fault.

An aged interval was stretched to overlap the sensor's newest band. But a band is wider off its beat, so the newest can reach further back than the one before it, which a reply has shown.
For example, the instant had 257, the next sample 258 to 260, and the newest 257 to 265. That met the contract's words, and so the simulation's judge, but not the brief's promise.

It first showed when the sites gained tight counts and faults of single sensors, after more than 20 runs without it. A run made for it then showed it 3 times on 1c03d9d3, and 5 and 15 times on later builds. The same run with no ages showed none.
Since 04019e4a a reply reaches each band since its instant, and that run has passed every time.

**On a divided site, `instant_ms` can be late.** It was so in 479 replies, by under 30 ms in 449 and under 150 ms in the rest. In a further run, with a crowd and stutters, two were later than that. It was never early, and never wrong on an undivided site.
A server that passes a query on dates the reply by an upper bound, which includes the message's time on the way. The bounds are true in the window, and the manual now says this.

**A busy server refused from a still.** Someone else had just found and fixed that, so it served as a test of the checker. On 1c03d9d3, a crowd at stills got 11 refusals about an instant before the query, and one was untrue in its window. Later builds gave none.

## What else was seen

- **Lateness.** 140 of the Go client's replies were late by up to 100 ms more than its process had been seen to freeze, and 1,958 by less than that. Another 111 were `no_server` while a majority ran.
  Most came while ten servers shared the cores. The undivided flood and the undivided simulated site under random faults had none of those 140 or 111.
- **One run failed the check of recovery.** The one that removes a member answered under 90% at its end, and missed 7 holds. It had run beside two other sites, and answered only 70% before its first fault.
  Alone, with the same seed, it answered 99% or more from 15 s after each loss, and missed no hold. Three runs of earlier builds failed in that way while three sites shared the cores, and two replies then were over 100 ms late.
- **A link at half of what the field needs answers almost nothing.** The share fell to 0% within 7 s, with these callers' many exact questions, and was back within 10 s of the link. The refusals were true.
- **`unreachable` is too low after a rebuild.** A field process was killed together with two servers of its partition. Once that was rebuilt, 241 refusals counted too few for some seconds. Their bounds had the limits.
- **When-asked meters were read twice within a period** 296 times in 16,660. In the run that was traced, each came just after a start or a lost connection, as the known issues say.

## Can the checker fail?

It caught both real bugs above. Two sound records were also spoiled, in 19 ways, one at a time.

| spoiled | named |
| --- | --- |
| An exact sum moved by 0.1; an answer too wide; a verdict turned; a version lowered; an old inventory; a sensor not counted; a reply 300 ms late | 200 of 200 each |
| A reply from 300 ms before its query | 199 of 200 |
| An aged answer moved a second later, so that it goes back | 195 of 200 |
| A when-asked reading kept past its period; a report older than the acknowledged one | 100 of 100 each |
| A lost sensor narrowed by a little; an `instant_age_ms` of 0 | 45 of 45; 2 of 2 |
| A reading outside the limits forgotten | 192 of 200 |
| A `no` inside the margin; a hold without its waiting time | 200 of 200; 198 of 198 |
| An acknowledgement forgotten | 173 of 200 |
| An entry taken from a trail; a change that succeeded and has none | 6 of 6; 2 of 2 |

The misses were not traced. Some spoiled items are still allowed, such as the first reply to name a reading, or a state from before an acknowledgement had returned.

The checker's own first mistake was to call thousands of reports stale. The field's notes number sensors in the inventory's sorted order, and it had used the file's.

## Not covered

- Whether a refusal is the tightest, the field cost, sites of over 6,200 sensors, and lateness on quiet cores.
- Stopped clocks, loss of power, full disks, centres, upgrades, backups, and holds on healing.
- OPC UA, IEC 104, DNP3, MQTT and fed sensors; bad readings; sensors that move, or whose limits are edited.
- The Python client, the proxy, watches, the console and sign-on.
- Promise 3 for real devices, whose stations keep no notes. Only what a reply had shown was checked there.
- That the Go client avoids a stuttering server. Only its replies were judged.
