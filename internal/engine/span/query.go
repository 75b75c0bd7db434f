package span

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// Server is the one that has the queries. None of its methods may wait, or call back.
type Server interface {
	// Send may lose a message. It reports false if a replica on this server has no room for it.
	Send(server int, m *deal.Message) bool
	// Confirm asks for a barrier of the site that passes a time, which has come.
	Confirm(at clock.Time)
	// Reply comes at most once for a query. The reply is nil if there is nothing to say from the evidence.
	Reply(q *Query, r *api.Reply, instant clock.Time)
	// Fallback is a refusal to send if Reply does not come in time. A later one replaces it.
	Fallback(q *Query, r *api.Reply, instant clock.Time)
	// Find reports whether a query has its question in the site's present catalog. If it must, it finds that and calls Follow.
	Find(q *Query) bool
	// Coordinate passes a query from the relay to a coordinator.
	Coordinate(q *Query)
	// Servers hold a partition's replicas. There may be none.
	Servers(partition uint64) []int
	// Stretched is the sensors of a partition that the site knows to be out of range.
	Stretched(partition uint64) *query.Stretched
	// Affords reports whether a caller that has a budget could pay a cost.
	Affords(caller deal.Caller, cost float64) bool
	// MayShape reports whether a caller's question may shape promises, if streaming its sensors would cost so much.
	MayShape(caller deal.Caller, question string, streaming float64) bool
}

// Query has passed Catalog.Check.
type Query struct {
	Ticket  uint64
	Request api.Request
	Caller  deal.Caller
	Gone    waiting.Gone
	// It Arrived when the site stood as Met has it.
	Arrived clock.Time
	Met     *deal.Vantage
	waiting.Deadline
	// Floor is Never, or else nothing that was measured before it may be used.
	Floor clock.Time
	Aged

	// Question is resolved in Catalog, which is of the whole site. Both are nil until Follow has been called.
	Catalog  *query.Catalog
	Question *query.Question
	// Its sensors have been as they are since editedAt.
	editedAt clock.Time

	progress
}

// progress is what has been done for a query so far.
type progress struct {
	earlier waiting.Kept
	// refuted is what each partition had reported as Refuted when earlier was kept. Those with zero are left out.
	refuted map[int]uint64
	// probed and cost are what its earlier rounds spent.
	probed int
	cost   float64
	// failedAt is the replica that the relay has given up on, if there is one. A coordinator would otherwise wait for it all over again.
	failedAt address
	// heldIn is its lane while it waits for room in the queue, and otherwise nil.
	heldIn *lane
	// noted says that it has counted towards the standing demand.
	noted     bool
	fallbacks waiting.Fallbacks
}

// Follow gives a query its question in the site's catalog. As on a lone server, any change to one of its sensors starts it again.
// A new query may have been sent before the latest edit, and needs no edit to compare by.
func (q *Query) Follow(site *deal.Vantage, question *query.Question, edit *query.Edit) {
	if q.Question == nil || q.Met.Era != site.Era || !edit.Spares(q.Question, question) {
		q.editedAt = site.EditedAt
	}
	q.Catalog, q.Question, q.earlier = site.Catalog, question, waiting.Kept{}
}

// parts has each of its sensors once. A site that is not split is partition 0.
func (q *Query) parts() []query.Part {
	if q.Question.Parts != nil {
		return q.Question.Parts
	}
	whole := query.Part{Question: q.Question}
	for i := range q.Question.Sets {
		whole.Groups = append(whole.Groups, int32(i))
	}
	return []query.Part{whole}
}

func (q *Query) goal() tally.Goal {
	return tally.Goal{Question: q.Question, Accuracy: q.Request.Accuracy}
}

func (q *Query) deadline() time.Duration {
	return time.Duration(q.Request.DeadlineMs) * time.Millisecond
}

func (q *Query) age() time.Duration { return time.Duration(q.Request.AgeMs) * time.Millisecond }

func (q *Query) detailed() bool { return q.Request.Explain || q.Request.List }

// keep takes a refusal about an instant that the query is leaving. The site's barrier has passed that.
func (q *Query) keep(now clock.Time, refusal *api.Reply, instant clock.Time) {
	q.earlier, q.probed, q.cost = waiting.Keep(now, refusal, instant), refusal.Probed, refusal.Cost
}

// passed reports whether the site's barrier has passed a time, and asks for one if not.
func passed(now clock.Time, site *deal.Vantage, server Server, at clock.Time) bool {
	if site.Confirmed.At < at && at <= now {
		server.Confirm(at)
	}
	return site.Confirmed.At >= at
}

// send gives a query its reply, which may be nil.
func (q *Query) send(site *deal.Vantage, server Server, reply *api.Reply, instant clock.Time) {
	tally.Defer(reply, site.CutOff)
	server.Reply(q, reply, instant)
}
