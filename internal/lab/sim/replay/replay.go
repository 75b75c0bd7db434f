// Package replay plays a workload against one production server in virtual time, as fast as it can.
// The same arguments give the same result, so a change in cost is a change in the code.
package replay

import (
	"context"
	"errors"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/desk"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/replica"
	"halden.example/bracket/internal/wire"
)

const (
	// step is the tick of virtual time. A message between server and field takes one.
	step = time.Millisecond
	// headStart lets stations fetch their rosters before the first query.
	headStart = 2 * time.Second
	link      = 1
)

// Options choose how to replay.
type Options struct {
	Policy string
	// Seed decides the delays.
	Seed uint64
	// Until, unless it is zero, leaves out the queries from then on.
	Until time.Duration
	// ExplainEvery, unless it is zero, asks for one reply in so many to be explained, so that stale ones can be found.
	ExplainEvery int
	// Unchecked skips the judging.
	Unchecked bool
}

// run is the server's surroundings.
type run struct {
	now   clock.Time
	node  *node.Node
	field *sim.Field
	desk  *desk.Desk
	// next holds what arrives in the next step.
	next []func()
}

// Run replays w with its field faults. Server faults are left out, as there is only one server.
func Run(ctx context.Context, w *workload.Workload, o Options) (*Result, error) {
	truth, errTruth := w.Truth(nil)
	queries, errQueries := w.Queries()
	faults, errFaults := w.Faults()
	if err := errors.Join(errTruth, errQueries, errFaults); err != nil {
		return nil, err
	}
	faults = slices.DeleteFunc(faults, func(f workload.Fault) bool { return !f.Kind.InField() })
	queries = slices.DeleteFunc(queries, func(q workload.Query) bool { return o.Until > 0 && q.At >= o.Until })
	if len(queries) == 0 {
		return nil, errors.New("the workload has no queries to replay")
	}
	for i := 0; o.ExplainEvery > 0 && i < len(queries); i += o.ExplainEvery {
		queries[i].Explain = true
	}
	r, err := start(sim.Config{Inventory: w.Inventory, Truth: truth, Faults: faults, Servers: 1, Seed: o.Seed}, o)
	if err != nil {
		return nil, err
	}
	result, err := r.play(ctx, queries)
	if err != nil {
		return nil, err
	}
	result.StreamBytes = w.Inventory.StreamBytes()
	result.tally(r.desk.Records)
	if !o.Unchecked {
		result.Verdict = check.Judge(check.Run{
			Inventory: w.Inventory, Truth: truth, Faults: faults, Records: r.desk.Records, Acks: r.desk.Acks, WarmUp: workload.WarmUp,
		})
	}
	return result, nil
}

func start(field sim.Config, o Options) (*run, error) {
	r := &run{now: clock.Time(-headStart)}
	var err error
	catalog := query.NewCatalog(field.Inventory)
	if r.node, err = node.New(r.uptime(), node.Config{Self: 1, Policy: o.Policy, Grid: node.Prepare(catalog, 1, nil), Out: r}); err != nil {
		return nil, err
	}
	r.desk = desk.New(catalog)
	field.Uplink = r
	if o.ExplainEvery > 0 {
		field.Acknowledged = r.desk.Acknowledged
	}
	r.field = sim.NewField(r.now, field)
	self, only := replica.Identity{Server: 1, Start: 1}, replica.List{Servers: []int{1}}
	r.node.SetMembers(r.uptime(), node.Members{Generation: 1, Founders: only, Voters: only, Starts: []replica.Identity{self}, Self: self, Founder: true})
	r.node.LinkUp(r.uptime(), link)
	return r, nil
}

// uptime is the server's own clock, which like a real one starts above zero.
func (r *run) uptime() clock.Time { return r.now.Add(headStart + time.Second) }

func (r *run) play(ctx context.Context, queries []workload.Query) (*Result, error) {
	result, giveUps := &Result{}, sim.NewWheel[uint64](r.now)
	r.desk.Records = make([]check.Record, 0, len(queries))
	lastSecond := clock.Time((queries[len(queries)-1].At + time.Second/2).Truncate(time.Second))
	for end := max(lastSecond, clock.Time(workload.End(queries))); r.now <= end; r.now = r.now.Add(step) {
		if r.now >= 0 && r.now <= lastSecond && r.now%clock.Time(time.Second) == 0 {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			result.Seconds = append(result.Seconds, r.field.Totals())
		}
		arrivals := r.next
		r.next = nil
		for _, arrive := range arrivals {
			arrive()
		}
		for ; len(queries) > 0 && clock.Time(queries[0].At) <= r.now; queries = queries[1:] {
			if ticket, ok := r.desk.Send(r.now, &queries[0]); ok {
				r.node.Ask(r.uptime(), ticket.Number, ticket.Ask)
				giveUps.Add(ticket.GiveUp, ticket.Number)
			}
		}
		r.field.Advance(r.now)
		r.node.Tick(r.uptime())
		giveUps.Run(r.now, func(at clock.Time, ticket *uint64) {
			if r.desk.Records[*ticket].Reply == nil {
				r.desk.Reply(at, *ticket, r.desk.AtLimits(*ticket, api.Overloaded))
				result.Unanswered++
			}
		})
	}
	return result, nil
}

func (r *run) later(do func()) { r.next = append(r.next, do) }

func (r *run) Send(_ int, up *wire.Up) {
	r.later(func() { r.node.FromField(r.uptime(), r.uptime(), link, up) })
}

func (r *run) ToField(_ uint64, d *wire.Down) { r.later(func() { r.field.Receive(r.now, 0, d) }) }

func (r *run) Reply(ticket uint64, reply *api.Reply) { r.desk.Reply(r.now, ticket, reply) }

// A lone server has no peers and a perfect link, and nobody watches its alarms.
func (r *run) ToPeer(int, *node.Message)        {}
func (r *run) Renew(uint64)                     {}
func (r *run) Resolve(*node.Grid, string, bool) {}
func (r *run) Using(*node.Grid)                 {}
func (r *run) Redial(int)                       {}
func (r *run) Alarm(_, _ string)                {}
func (r *run) LinksChanged(_, _ []string)       {}
