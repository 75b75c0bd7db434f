package host

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
)

// published is a node's latest status. replaced is closed once it is no longer that.
type published struct {
	*node.Status
	replaced chan struct{}
}

// Status is the node's latest. Any goroutine may call it.
func (r *Runner) Status() *node.Status { return r.published.Load().Status }

// NextStatus is closed once Status has changed. Call it before Status, so as to miss no change.
func (r *Runner) NextStatus() <-chan struct{} { return r.published.Load().replaced }

func (r *Runner) publishTurn(now clock.Time) {
	status := r.Node.Status(now, r.Status())
	if r == r.host.site && status.Apart {
		status.Vague = status.Vague || slices.ContainsFunc(r.host.Runners()[1:], func(r *Runner) bool { return r.Status().Vague })
	}
	status.Answering = status.Answering && !status.Vague && r.host.hasCaughtUp(now) && r.host.holds.Load() == 0
	r.publish(status)
	r.loop.StatusChanged(now)
}

// startup belongs to the site's loop.
type startup struct {
	// placedBy is when a table that has not come is no longer waited for. It is zero until the site's node first answers.
	placedBy clock.Time
	done     bool
}

// hasCaughtUp reports whether this start's replicas have all joined, as they must before an operator restarts the next server.
// One that no majority answers is waited for only briefly, since the rest of the site must not share its loss.
func (h *Host) hasCaughtUp(now clock.Time) bool {
	s := &h.startup
	if s.done {
		return true
	}
	s.placedBy = cmp.Or(s.placedBy, now.Add(lingerFor))
	unplaced := h.Newest().Site.Site().IsSplit() && h.placed.Load() == nil && now < s.placedBy
	s.done = !unplaced && !slices.ContainsFunc(h.Runners()[1:], func(r *Runner) bool {
		status := r.Status()
		return !status.Ready && status.At < status.MajorityAt.Add(lingerFor)
	})
	return s.done
}

func (r *Runner) publish(status *node.Status) {
	if last := r.published.Swap(&published{status, make(chan struct{})}); last != nil {
		close(last.replaced)
	}
}

// outputs lets a runner see its node change inventories, and address its messages.
type outputs struct {
	node.Outputs
	runner *Runner
}

// Using does not wait for the turn's end to publish, since replies from that inventory may leave before then.
func (o outputs) Using(grid *node.Grid) {
	status := *o.runner.Status()
	status.Catalog = grid.Site
	o.runner.publish(&status)
	if o.runner == o.runner.host.site {
		o.Outputs.Using(grid)
	}
}
