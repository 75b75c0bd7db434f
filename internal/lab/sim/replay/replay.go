// Package replay plays a workload against production servers in virtual time, as fast as it can.
// The same arguments give the same result, so a change in cost is a change in the code.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

const (
	// headStart lets the servers meet, and stations fetch their sensor lists, before the first query.
	headStart = 2 * time.Second
	// spreadProcesses is enough field processes for each of several servers to hold some.
	spreadProcesses = 20
)

// Options choose how to replay.
type Options struct {
	Policy string
	// Seed decides the delays.
	Seed uint64
	// Until, unless it is zero, leaves out the queries from then on.
	Until time.Duration
	// Length, unless it is zero, is how long the costs are measured for, however early the last query comes.
	Length time.Duration
	// ExplainEvery, unless it is zero, asks for one reply in so many to be explained, so that stale ones can be found.
	ExplainEvery int
	// Unchecked skips the judging.
	Unchecked bool
	// Servers is one if it is zero. A lone server is spared the workload's faults of servers.
	Servers int
	// Processes is the number of field processes. Zero means one for a lone server, and otherwise 20.
	Processes int
	// Partitions is about how many the site is split into. With zero, it is split as the servers would.
	Partitions int
	Centres    Centres
	// Plain makes the callers scripts with no client library.
	Plain bool
	// SensorLoss is the share of the sensor link's datagrams that are lost.
	SensorLoss float64
	// CPUTime is as in chaos.Site.
	CPUTime float64
	// Faults come on top of the workload's.
	Faults []workload.Fault
	// SpareServers leaves out the faults of servers but still reports on their times, which shows what they add.
	SpareServers bool
	// Trace, unless it is nil, is told of every fault and reply.
	Trace io.Writer
}

// Run replays w.
func Run(ctx context.Context, w *workload.Workload, o Options) (*Result, error) {
	truth, errTruth := w.Truth(nil)
	queries, errQueries := w.Queries()
	faults, errFaults := w.Faults()
	_, errPolicy := demand.Find(o.Policy)
	if err := errors.Join(errTruth, errQueries, errFaults, errPolicy); err != nil {
		return nil, err
	}
	queries = slices.DeleteFunc(queries, func(q workload.Query) bool { return o.Until > 0 && q.At >= o.Until })
	if len(queries) == 0 {
		return nil, errors.New("the workload has no queries to replay")
	}
	for i := 0; o.ExplainEvery > 0 && i < len(queries); i += o.ExplainEvery {
		queries[i].Explain = true
	}
	site := chaos.Site{
		Seed: o.Seed, Servers: cmp.Or(o.Servers, 1), Policy: o.Policy, Inventory: w.Inventory, Readings: truth, Truth: truth,
		Processes: cmp.Or(o.Processes, 1), Start: -headStart, Quick: true, Unacknowledged: o.ExplainEvery == 0, Trace: o.Trace,
		SensorLink: &sim.SensorLink{Loss: o.SensorLoss}, CPUTime: o.CPUTime,
	}
	if site.Servers < 1 || site.Servers > cluster.MaxServers || site.Processes < 1 {
		return nil, fmt.Errorf("a replay needs 1 to %d servers, and at least one field process", cluster.MaxServers)
	} else if site.Servers > 1 {
		site.Processes = cmp.Or(o.Processes, spreadProcesses)
	}
	if err := o.Centres.Check(site.Servers, queries[len(queries)-1].At); err != nil {
		return nil, err
	}
	if whole := inventory.SiteOf(w.Inventory); o.Partitions > 1 {
		site.Split = whole.Split(whole.Size() / o.Partitions)
	} else if size := whole.UsualPartitionSize(); o.Partitions == 0 && size > 0 {
		site.Split = whole.Split(size)
	}
	site.Centres = numbered(o.Centres)
	site.Processes = min(site.Processes, len(w.Inventory.Stations))
	if o.CPUTime > 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
	}
	result, world := &Result{timed: o.CPUTime > 0}, chaos.NewWorld(site)
	var struck []workload.Fault
	for _, f := range slices.Concat(faults, o.Faults, lossOf(o.Centres)) {
		if !f.Kind.InField() && site.Servers > 1 && f.At < queries[len(queries)-1].At {
			if f.Server > site.Servers {
				return nil, fmt.Errorf("a fault strikes server %d of %d", f.Server, site.Servers)
			}
			result.ServerFaults = append(result.ServerFaults, ServerFault{Fault: f})
		}
		if f.Kind.InField() || site.Servers > 1 && !o.SpareServers && f.Server <= site.Servers {
			world.Inject(f)
			struck = append(struck, f)
		}
	}
	ask := world.Ask
	if o.Plain {
		ask = world.AskPlainly
	}
	if err := result.play(ctx, world, queries, o.Length, ask); err != nil {
		return nil, err
	}
	result.Unanswered, result.StreamBytes = world.Unanswered, w.Inventory.StreamBytes()
	result.tally(world.Records)
	if !o.Unchecked {
		result.Verdict = check.Judge(check.Run{
			Inventory: w.Inventory, Truth: truth, Faults: struck, Records: world.Records, Acks: world.Acks, WarmUp: workload.WarmUp,
		})
	}
	return result, nil
}

func (r *Result) play(ctx context.Context, world *chaos.World, queries []workload.Query, length time.Duration, ask func(api.Request) uint64) error {
	world.Records = make([]check.Record, 0, len(queries))
	lastSecond := max(length, queries[len(queries)-1].At+time.Second/2).Truncate(time.Second)
	end := max(lastSecond, workload.End(queries))
	send := func() {
		if now := world.Now(); now >= 0 && now <= lastSecond && now%time.Second == 0 {
			r.Seconds = append(r.Seconds, world.Totals())
		}
		for ; len(queries) > 0 && queries[0].At <= world.Now(); queries = queries[1:] {
			ask(queries[0].Request)
		}
	}
	for world.Now() <= end && ctx.Err() == nil {
		world.Step(send)
	}
	return ctx.Err()
}
