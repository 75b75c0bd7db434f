// Package span answers queries through the partitions of a site.
// A Relay passes on those whose sensors lie in one partition. A Coordinator takes the others, and any that the relay has failed with.
//
// The invariant: a reply joins one total from each partition, and all are of one round, so of one instant and one inventory.
// A partition that has not reported stands at its limits. No reply leaves until a barrier of the site has shown that
// inventory to be in force after the query came, and after the instant. The package does no I/O, and is told the time.
//
// # The relay
//
// The relay prefers a replica on its own server, and then the one with the shortest round trip. Each replica also says how busy it is.
// Once it is busy for over 40% of the time, some of its questions go to a less busy replica that is about as near.
//
// The relay tries only once. It hands the query to a coordinator if the replica is silent for 40 ms, is not ready or has lost the query,
// or if an edit has spread the sensors over more partitions. The coordinator is told of a silent replica, so that it does not wait for
// the same one again.
//
// # Rounds
//
// A front has several coordinators, each on its own goroutine. The question decides which of them takes a query, so that callers who ask
// the same thing share a round. A round has four kinds of message.
//
//  1. The coordinator chooses the instant, and sends an Open to one replica of each partition.
//  2. Each replica sends a Report with its tally, and sends another whenever that changes. If the coordinator asks, a report also has
//     offers, which say how much width the partition could remove by probing, at each price.
//  3. The coordinator adds the tallies up. If the result is too wide, it takes the cheapest offers, and sends each partition an Aim with
//     the width that it should reach.
//     For a min or a max, the Aim carries the best bound that any partition has, so that the others probe only the sensors that might
//     beat it.
//  4. The coordinator replies, and sends a Close. That tells each partition its share of the accuracy, which shapes its sensors' bands
//     for later queries. It also says where a min or a max stands, and what a count paid to settle a sensor.
//
// Only the coordinator judges whether a query is met. When a verdict is within rounding of its limit, it asks the partitions for their
// sums as exact fractions. When a refusal is near, it asks for the names of their blockers.
//
// # Ranks
//
// The tally of a ranking or a quantile is a sorted list of the intervals' ends, which the code calls an Order. Sending all of it would be
// too dear. For a topk(10), a partition needs to send only its best ten or so by each end.
//
// For a quantile, the coordinator names a range of values, called the focus. A partition only counts the ends that are outside the focus,
// and sends those inside it in up to 256 steps, rounded outward. The coordinator narrows the focus if the steps are too coarse, and asks
// for the exact ends before it refuses. A recurring question keeps its focus, and so needs no extra message.
//
// # Lost messages and slow replicas
//
// Any message may be lost, so the coordinator repeats one that has had no answer for 12 ms. After 40 ms, it asks another replica about
// the same instant. For the next second, other rounds try the silent replica last.
//
// If all the replicas of a partition are slow but still at work, a query stays with the one that has it. Asking the others too would only
// treble their load. The coordinator waits for a slow partition for a quarter of the deadline, or at least 64 ms. It then has the other
// partitions make up for it. One that was asked in vain is then called each second, so that two brief silences do not count as one long one.
//
// # Why the reply is true
//
// The servers' clocks differ, so the instant must be translated. An Open dates it from the last beat that the coordinator's server had
// from the replica's server. That gives the replica an earliest time, and the Open's arrival gives a latest. The replica allows for every
// moment between the two.
//
// A replica may be unable to speak of that instant, because it has just started or its clock has stood still. It says so, and never uses
// another instant. The coordinator then asks the next replica, or moves all the partitions to a new round.
//
// A partition may have missed an edit of the inventory. Partition 0 is on every server, and agrees the inventory for the whole site.
// Every reply waits for its barrier too, and joins only reports of the version that is in force.
//
// A client's budget must not be spent once in each partition, either. So all the partitions on a server spend from one account, and
// partition 0 tells the other servers. Before a count or a sum is dealt out, the coordinator checks that the budget can pay for all of
// it.
//
// # Under overload
//
// A replica cannot choose rounds to drop, since the other partitions would choose differently, and no round would be whole.
// So each report says how much time its round has taken, and each server has a [Queue] that bounds the work which is still unread.
// The bound follows what the partitions are seen to read. A caller is held back only for the work that would be ahead of its own.
//
// Held queries open with short deadlines first, and ride with any round of their lane. One is refused as overloaded, with no work
// done for it, once its round could not be read in time, or once half its deadline has gone and most of those behind it have more left.
//
// The partitions of one server also share the planner's Allowance, which keeps their large rounds from filling its cores.
//
// # Adding an aggregate
//
// Package deal has the messages, package tally does the adding up, and planner/dealt.go is a replica's side of a round. A new aggregate
// works within one partition with no more effort, since its request and its reply pass between servers whole. To work across partitions,
// it needs three things:
//
//  1. A field of deal.Group, which the planner's reportGroup fills.
//  2. A way to join those fields, in the round's join.
//  3. A rule for its targets, in dealGroup.
package span
