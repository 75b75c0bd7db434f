# Journal

One entry for each key decision: the problem, what was tried, and why one option won. Entries are not rewritten when the product moves on,
so their figures are those of their day. [The manual](../README.md#documentation) describes the present.

Three changes outdated many entries, which are marked:

| mark | the entry assumes | what replaced it |
| --- | --- | --- |
| **leader** | one leader that holds the evidence and answers | [every server answers](every-server-answers.md) |
| **link** | the MessagePack field link, with relays to the leader | [the compact link](bytes-on-the-field-link.md), to any server |
| **policy** | the earlier way of choosing bands | [joint prices](pricing-promises.md) |

`day`, `storm`, `adhoc`, `tail`, `failover`, `lone`, `evening`, `market`, `trip`, the stories and the recordings are workloads from outside this repository. `utility` is the nearest to `day`.

## Servers and replication

- [Every server answers](every-server-answers.md)
- [Proving the servers that have no leader](proving-the-replicas.md)
- [Rates by the number of servers](rates-by-servers.md)
- [Tracing each refusal and late reply](tracing-each-refusal.md)
- [Working within eight cores](working-within-eight-cores.md)
- [Ordering the planner's work](ordering-the-planners-work.md)
- [Faults at full size](faults-at-full-size.md)
- [Evidence stays off the disk](evidence-off-the-disk.md). Stands in part: **leader**.
- [One leader holds the evidence and plans](one-leader-does-the-planning.md). Replaced: **leader**.
- [Deleting what shielded the leader](deleting-what-shielded-the-leader.md)
- [Handing over without a refusal](handing-over.md). Replaced: **leader**.
- [Shortening the loss of a leader](shortening-a-loss.md). Replaced: **leader**.
- [Timing elections](timing-elections.md). Replaced by [fixed timeouts](deleting-what-shielded-the-leader.md).
- [Late replies after an election](late-after-an-election.md). Replaced: **leader**.
- [A leader on a slow machine](a-slow-leader.md). Replaced: **leader**, **link**.
- [Waking from a pause](waking-from-a-pause.md). Replaced: **leader**.
- [Messages between servers](messages-between-servers.md). Replaced: **leader**.
- [A Raft identity for each process](a-seat-for-each-process.md)
- [Storing the log](storing-the-log.md)
- [Disks of two clusters](disks-of-two-clusters.md)
- [Changing the inventory and the tokens](changing-the-registry.md)
- [Changing sensors under load](changing-sensors-under-load.md)

## Field cost and planning

- [Small gains in a tuned policy](small-gains-in-the-policy.md)
- [Waiting for later vouches](waiting-for-later-vouches.md)
- [Fewer vouches](fewer-vouches.md)
- [Probing no more than is owed](probing-no-more-than-is-owed.md)
- [Pricing promises](pricing-promises.md)
- [Shaping promises](shaping-promises.md). Replaced: **policy**.
- [Where the cost goes](where-the-cost-goes.md). Replaced: **policy**.
- [The last few percent of field cost](the-last-few-percent.md). Replaced: **policy**.
- [Capping the policy's work](capping-the-policy.md). Replaced: **policy**, **leader**.
- [Choosing probes](choosing-probes.md). Its rule for minima was [replaced](probing-no-more-than-is-owed.md#scouts-for-a-min).
- [Tuning the baselines](baselines.md). Its settings were tuned with one **leader**.
- [Refusals caused by a faulty neighbour](a-faulty-neighbour.md). Stands in part: **leader**.
- [Staying valid in real time](staying-valid-in-real-time.md). Stands in part: **leader**.
- [The cold start](the-cold-start.md). Stands in part: **leader**.
- [Refusals in `tail`](refusals-in-tail.md). A run with one **leader**.
- [Readings outside the limits, and verdicts on the limit](limits-and-rounding.md)

## The field

- [Bytes on the field link](bytes-on-the-field-link.md)
- [Moving between links without snapshots](moving-between-links.md). Stands in part: **leader**, **link**.
- [Thousands of field links](thousands-of-field-links.md). Replaced: **leader**, **link**.
- [A second copy of a station](a-second-copy-of-a-station.md)
- [Reading real devices](reading-real-devices.md). Its connections were [replaced](one-connection-a-line.md).
- [One connection a line](one-connection-a-line.md)
- [Reading RTUs over IEC 60870-5-104](reading-rtus.md)
- [Reading on demand](reading-on-demand.md)

## Callers

- [Deadline margins](deadline-margins.md). Stands in part: **leader**.
- [When to hedge](when-to-hedge.md). Stands in part: **leader**.
- [Losing packets](losing-packets.md). Stands in part: **leader**.
- [Sending 30,000 queries a second](sending-30000-queries-a-second.md). Stands in part: **leader**.
- [Sharing time between clients](sharing-time.md)
- [Work outside the engine](work-outside-the-engine.md)
- [Resolving queries](resolving-queries.md)
- [Watching by asking](watching-by-asking.md)
- [Repeating questions](repeating-questions.md)
- [Recording replies](recording-replies.md)
- [Drawing 48,000 sensors](drawing-48000-sensors.md)
- [Combining sums](combining-sums.md)
- [Working a shift](working-a-shift.md)

## Operating a site

- [Reading inventories](reading-inventories.md)
- [Safe defaults](safe-defaults.md)
- [Certificates that never expire](certificates-that-never-expire.md)
- [Keeping revocations](keeping-revocations.md)
- [Estimating from a historian](estimating-from-a-historian.md)

## Checking and measuring

- [Checking the release without an answering leader](checking-the-leaderless-release.md)
- [The release, side by side with the last](the-release-side-by-side.md)
- [Savings on unseen sites](savings-on-unseen-sites.md)
- [What the deterministic simulation found](what-the-simulation-found.md). Stands in part: **leader**.
- [Judging millions of replies](judging-millions-of-replies.md)
- [Metering from the traffic](metering-from-the-traffic.md)
- [The cost of the simulated field](the-cost-of-the-simulated-field.md)
- [Generated values without memory](generated-values-without-memory.md)
- [One of each in the lab](one-of-each-in-the-lab.md)
- [An audit that shares nothing with the product](independent-audit.md). Its runs had one **leader**.
- [Reading the code for faults and design](reading-the-code.md). Most of the code that it read had one **leader**.
- [Every run on separate machines](real-machines.md). Its runs had one **leader**.
- [A thousand machines](a-thousand-machines.md)
- [Following the bottleneck](following-the-bottleneck.md). Replaced: **leader**.
- [A million sensors](a-million-sensors.md). Replaced: **leader**.
- [The first whole version](first-whole-version.md). Replaced: **leader**, **link**, **policy**.
- [Past runs, with one answering leader](past-runs.md). Replaced: **leader**, **link**, **policy**.
