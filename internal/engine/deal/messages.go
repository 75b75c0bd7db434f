// Package deal is what a server says to the replicas of partitions about its queries, and how a round's accuracy is dealt out.
//
// Any message may be lost, repeated or overtaken. So each carries its sender's whole state and a number, the highest
// number replaces all others, and a round ends by itself when its time is up. No message is changed once it has been sent.
//
// Widths and ceilings are of joined terms, as in package tally: an average counts as its sum, and a max as a min.
// A list of groups is in the order of the sets that the question has in the partition's own inventory.
package deal

import (
	"math"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Message Round Caller Open Aged Dating Report Group Offer Explanation Aim Target Ranking Close Ask Reply Roll
//msgp:replace clock.Time with:int64
//msgp:replace api.Why with:string
//msgp:replace tally.Deadbands with:uint8
//msgp:shim api.Request as:string using:packRequest/unpackRequest mode:convert
//msgp:shim api.Reply as:string using:packReply/unpackReply mode:convert

// Message passes between a server that has a query and a replica of one partition. One of its pointers is set, or both Open and Aim.
// A message with none is a replica's sign of life: it has the round, and nothing new to say.
type Message struct {
	Partition uint64
	Round     Round
	// Era is that of the asking server's site. Versions of the inventory compare only within one.
	Era uint64
	// FromReplica gives the direction. Unready says that the replica cannot begin on a query just now.
	FromReplica, Unready bool
	// Has is the number of the latest report that the coordinator has from this replica. A later one is sent again.
	Has uint64

	Open   *Open
	Aim    *Aim
	Close  *Close
	Report *Report

	Ask   *Ask
	Reply *Reply
	Roll  *Roll

	// Load is the percentage of the time that a replica has been at work lately.
	Load uint8
	// Fence is the lowest generation of the partition that the asking server will hear from.
	Fence uint64
}

// Round names one question at one instant, or one query that is passed on whole. Another instant is another round.
type Round struct {
	// Coordinator is different for each start of each coordinator.
	Coordinator, Number uint64
}

// Caller is who is charged for time and for probes. Budget is zero for no limit.
type Caller struct {
	Client, Name string
	Priority     int
	Budget       float64
}

// Open asks a partition to report on its share of a question.
type Open struct {
	Query            string
	SkipOutOfService bool
	// The coordinator has seen to it that the question's sensors were as this version has them at the instant.
	InventoryVersion uint64
	Caller           Caller
	Instant          Dating
	// If the round is Floored, nothing counts that was measured over Floor before the instant.
	Floored bool
	Floor   time.Duration
	// Deadline is that of the queries. Evidence is needed within Left from now, and the round lasts for Overtime more.
	Deadline, Left, Overtime time.Duration
	// Resent says that some query came with part of its deadline spent.
	Hurry, Resent, Explain, List bool
	// OffersFor is that of each group's Target until the first Aim.
	OffersFor int
	// SettledByLimits says that limits alone would answer some query, so sensors that were never heard must be tried first.
	// VerdictByLimits, unless it is empty, says for each group whether that answer would be a verdict.
	SettledByLimits bool
	VerdictByLimits []bool
	// Decides says that some query asks for a verdict, so that each group must tell of its unheard sensors.
	Decides bool
	// Within and Percent are the strictest accuracies of the two kinds, or else NoAccuracy.
	Within, Percent float64
	// Respelt is the question's. A coordinator and a replica that differ in it mean different sensors.
	Respelt bool
	Aged    Aged
}

// Aged is the zero value unless Some query has an age.
type Aged struct {
	Some bool
	// Stage is a stills.Stage. Recurs says that the question is gathered at each still.
	Stage  uint8
	Recurs bool
	// SinceStill is the age of the latest, or zero if there is none.
	SinceStill time.Duration
}

// Dating is a past reading of the coordinator's clock, with what a replica needs to find that moment on its own.
type Dating struct {
	At clock.Time
	// The message was sent at least Age after it. It came at least Since after the replica's clock read Echo.
	Age, Since time.Duration
	Echo       clock.Time
	// EchoOf is the Origin of the start of the replica's server whose clock that was.
	EchoOf uint64
}

// Local bounds the moment on the clock of a replica that had the message at arrived. That clock must have run since Echo.
func (d *Dating) Local(arrived clock.Time) (earliest, latest clock.Time) {
	return clock.After(d.Echo, d.Since), clock.NoLater(arrived, -d.Age)
}

// Report is all that one replica of a partition knows of a round.
type Report struct {
	// Number counts this replica's reports. Aim is the number of the latest that it has acted on, or zero.
	Number, Aim      uint64
	InventoryVersion uint64
	// Void says that this replica can say no more about the instant. The fields below are then empty, and earlier reports stay true.
	Void bool

	Groups []Group
	// Idle says that nothing worth waiting for is on its way. Overdrawn says that the caller's budget has not paid for a plan.
	Idle, Overdrawn bool
	// Later, unless it is zero, proposes an instant that much later, which would be past the boundaries that are in the way.
	// Stale says that a sample from before the floor may be current until then, or that when-asked sensors cannot be read sooner.
	Later time.Duration
	Stale bool
	// Streaming is the field cost per second of reading every sample of the partition's share.
	Streaming float64

	// The rest are as in a reply.
	Probed, Unreachable int
	Cost                float64
	OutOfRange          []string

	// Strain is the longer steps of Took, which is all that an older replica tells.
	Strain time.Duration
	// Shed says that the report is Void because the replica had no time. The other replicas are unlikely to have more.
	Shed bool
	// Cold is only set and read by older servers.
	Cold bool
	// Respelt is as in Open.
	Respelt bool
	// Refuted changes whenever this replica finds a limit or a rate false at one of the question's stations.
	Refuted uint64
	// Stage is the Open's, unless that is fresh. An older replica ignores it, and its report is then of no use.
	// The others are as in a stills.Plight. Only an older coordinator reads Periodic.
	Stage                uint8
	Periodic, AskedFresh bool
	// Took is the time that the replica has spent on the round so far.
	Took time.Duration
}

// Group is a partition's share of one set. The lists are empty unless they were asked for.
type Group struct {
	// Total is raw. Its SampledAt is on the coordinator's clock.
	Total tally.Total
	// Batch is how long to allow for a batch of probes.
	Batch time.Duration
	// Unheard says that there are UnheardSensors, which is all that an older replica tells.
	Unheard bool
	// Offers were made for the batch OffersFor. That is AnyBatch if they are so few that they are kept up to date.
	Offers    Offers
	OffersFor int
	// Blockers held the group up. If it is Unprobed, none did, and they are the sensors that are not exact.
	Blockers []tally.Blocker
	Unprobed bool
	// Decimals is the two ends of the sum, as exact fractions.
	Decimals   []string
	Explained  []Explanation
	Contenders []tally.Contender
	// Blockers has every sensor that held the group up with a term that begins below NamedBelow.
	NamedBelow float64
	// Unreachable is its part of the report's.
	Unreachable int
	// Spent takes the place of Blockers that are Unprobed, if other partitions' sensors block. It has only those that have told all they can.
	Spent []tally.Blocker
	// Reachable is Decimals without the sensors that held the group up, if any block.
	Reachable      []string
	UnheardSensors tally.Unheard
	// Fed says that some sensors may have deadbands, and that the replica follows its Target's word on those.
	Fed bool
}

// AnyBatch is later than every batch of probes.
const AnyBatch = math.MaxInt32

// Offer is the width that probes of about one price could remove.
type Offer struct {
	// Step is the cost of a unit of width, in half octaves.
	Step int
	// Cost is higher for probes that may be late. Spend is what a budget would pay.
	Gain, Cost, Spend float64
}

// Offers is in order of price, with one for each step.
type Offers []Offer

// Explanation is api.Explanation, with a quicker encoding than JSON.
type Explanation struct {
	Sensor, Station string
	Low, High       float64
	Incarnation     uint64
	Seq             uint32
	Probed          bool
	Why             api.Why
}

// Aim tells a partition how narrow to make each group.
type Aim struct {
	// Number counts from 1.
	Number  uint64
	Targets []Target
	// Wanted, unless it is empty, is the width of each group that promises should be shaped for. It counts once in a round.
	Wanted []float64
}

// Target is what is asked of one group.
type Target struct {
	// Width is for the sensors that do not block. It is +Inf if they need no probe.
	Width float64
	// Ceiling is for a min: the lowest upper end that any partition expects. Only what may be over Width below it needs a probe.
	Ceiling float64
	// Blocked says that blockers are in the way of an answer, so those that may have recovered are worth a probe.
	Blocked bool
	// These ask for the lists of the same names in the group's reports.
	Blockers, Decimals bool
	// OffersFor asks for offers, however many there are, once each time that it rises. It counts batches of probes from 1.
	OffersFor int
	// A min's blockers matter only below Proven, which some partition has shown it not to exceed.
	Proven float64
	// Ranking takes the place of Width and Ceiling for a question that ranks. It is nil until something is asked.
	Ranking *Ranking
	// Deadbands is the same for all the partitions.
	Deadbands tally.Deadbands
}

// Ranking is what is asked of one group of a topk, a bottomk or a quantile.
type Ranking struct {
	// Batch counts the group's rankings from 1.
	Batch int
	Aim   tally.Aim
	// A quantile's reports tell ends apart within Focus, and round none of those if they are to be Exact.
	Focus interval.Interval
	Exact bool
	// InTheWay catches the blockers that are worth a probe.
	InTheWay tally.Window
	// Level is where the question's value most likely is.
	Level float64
}

// FirstTarget is what a group has until the first Aim. A report that lists sensors is too dear to ask for again, so it has its blockers.
func (o *Open) FirstTarget() Target {
	return Target{Width: math.Inf(1), Ceiling: math.Inf(1), Proven: math.Inf(1), OffersFor: o.OffersFor, Blockers: o.Explain || o.List}
}

// Close ends a round early. Wanted is as in an Aim, of which there may have been none.
type Close struct {
	Wanted []float64
	// Elsewhere, unless it is empty, has for each group what the other partitions mean for its promises.
	// For a min, that is their lowest upper end. For a count, it is the most that settling one sensor cost.
	// For a question that ranks, it is the level.
	Elsewhere []float64
	// Foci, unless it is empty, is where each group of a quantile should begin in the next round.
	Foci []interval.Interval
}

// Ask passes on a query whose sensors all lie in the partition. The times count from when it was sent.
type Ask struct {
	Request        api.Request
	Caller         Caller
	Left, Overtime time.Duration
	// Floor is for a request with sampled_after: nothing counts that was measured longer ago than that.
	Floor time.Duration
	// One that is at a still only gathers, and gets no Reply.
	Aged Aged
}

// Reply answers an Ask, or is the refusal to send if nothing Final comes in time. Its receiver owns it.
type Reply struct {
	Reply *api.Reply
	Final bool
	// Both are on the replica's clock. Instant is Never if the reply rests on no evidence.
	Instant, Sent clock.Time
	// Asked is when the Ask arrived, on the same clock, or zero if that is not told.
	Asked clock.Time
}

// Roll lists the numbers of queries that were passed on. The replica sends back those that it does not have in hand.
type Roll struct {
	Numbers []uint64
}
