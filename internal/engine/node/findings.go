package node

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// This file is what passes between a store and the site's node on the same server, so that no sensor's past depends on one partition.

const (
	// A trace waits for traceLife for its new partition to be placed and to start, and then for as long as that lags.
	traceLife, expireEvery = 30 * time.Second, time.Second
	// mostToldTraces bounds a message. A split moves every sensor, and each server has most of those traces from its own replicas.
	mostToldTraces = 2000
	// A store lists its unlogged breaches at most once in listingPause for each, so that a storm takes a bounded share of its time.
	listingPause = 20 * time.Microsecond
)

// Findings is what one store has for the whole site.
type Findings struct {
	// Amendment has the breaches that the ledger may lack, and the ends of such.
	breach.Amendment
	Departing []evidence.Trace
	// tracedAt is when the first of those traces was made.
	tracedAt clock.Time
	// stale says that its node has been away, so that other servers may have newer traces.
	stale bool
	// servers is those that hold its partition, and so make those traces too.
	servers []int
}

// departure is the sensors that left some slice at one time.
type departure struct {
	at     evidence.Moment
	traces []evidence.Trace
}

// finding is a node's side of that exchange.
type finding struct {
	findings Findings
	// listedOwings is the store's when its unlogged breaches were last listed. The next lists are not made before these times.
	listedOwings          uint64
	nextListing, nextEnds clock.Time
	// The store has been given these.
	heardUnlogged *breach.Ledger
	adopted       *departure
	// It has been given the site's ledger as of each version before nextVersion.
	nextVersion uint64
	// departures is the site's recent ones, oldest first. It is replaced and never changed.
	departures *[]*departure
	// lagging is as in SetLagging.
	lagging    []uint64
	nextExpiry clock.Time
	// handovers wait to be sent, oldest first.
	handovers    []handover
	nextHandover clock.Time
}

// TakeFindings is nil unless a partition's node has something for the site's to Learn.
func (n *Node) TakeFindings() *Findings {
	f := n.findings
	if n.findings = (Findings{}); len(f.Breaches)+len(f.Ends)+len(f.Departing) == 0 {
		return nil
	}
	return new(f)
}

// Learn gives the site's node the findings of any node on this server. It tells the others at once.
func (n *Node) Learn(now clock.Time, f *Findings) {
	if n.now = now; n.replica == nil {
		return
	}
	if news := n.learn(&f.Amendment); len(news.Breaches)+len(news.Ends) > 0 {
		n.toOthers(Message{Amendment: firstPart(news), Era: n.era})
	}
	if n.keepTraces(evidence.Moment{Earliest: f.tracedAt, Latest: now}, f.Departing); len(f.Departing) == 0 || f.stale {
		return
	}
	told := f.Departing
	if len(told) > mostToldTraces {
		n.queueHandovers(f)
		told = slices.DeleteFunc(slices.Clone(told), func(t evidence.Trace) bool { return t.SilentFor == 0 })
	}
	n.toOthers(Message{Departing: told[:min(len(told), mostToldTraces)], TracedAt: f.tracedAt, Era: n.era})
}

func (f *finding) recentDepartures() []*departure {
	if f.departures == nil {
		return nil
	}
	return *f.departures
}

// dateTraces allows for however long a peer's message has been on its way.
func (n *Node) dateTraces(from int, m *Message) evidence.Moment {
	at, _ := n.replica.Date(n.now, from, m.TracedAt)
	return evidence.Moment{Earliest: at.Earliest, Latest: n.now} // An older release gives no date.
}

func (n *Node) keepTraces(at evidence.Moment, traces []evidence.Trace) {
	if len(traces) > 0 {
		n.departures = new(append(slices.Clip(n.recentDepartures()), &departure{at, traces}))
	}
}

// SetLagging tells the site's node which of this server's partitions may have yet to take the sensors that moved to them.
func (n *Node) SetLagging(partitions []uint64) { n.lagging = partitions }

// expireTraces takes all the old departures at once, so that no sensor's trace outlasts a newer one for the same partition.
func (n *Node) expireTraces() {
	isOld := func(d *departure) bool { return n.now.Sub(d.at.Latest) > traceLife }
	all := n.recentDepartures()
	if len(all) == 0 || !isOld(all[0]) || n.now < n.nextExpiry {
		return
	}
	unwanted := func(t evidence.Trace) bool { return !slices.Contains(n.lagging, t.Partition) }
	var kept []*departure
	for _, d := range all {
		if isOld(d) && len(n.lagging) == 0 {
			continue
		} else if isOld(d) && slices.ContainsFunc(d.traces, unwanted) {
			d = &departure{d.at, slices.DeleteFunc(slices.Clone(d.traces), unwanted)}
		}
		if len(d.traces) > 0 {
			kept = append(kept, d)
		}
	}
	n.departures, n.nextExpiry = &kept, n.now.Add(expireEvery)
}

// Foresee gives the site what must not be lost when a later inventory moves this node's sensors. The grid is nil if that lacks its partition.
func (n *Node) Foresee(now clock.Time, site *query.Catalog, grid *Grid) {
	e := &evidence.Edition{Site: site.Site()}
	if n.store == nil || grid != nil && grid.layout.ID == n.store.Layout.ID {
		return
	} else if grid != nil {
		e.Slice, e.Layout = grid.Catalog.Inventory(), grid.layout
	}
	if len(n.findings.Departing) == 0 {
		n.findings.tracedAt = now
	}
	n.findings.Departing = append(n.findings.Departing, n.store.Departing(now, e)...)
	n.findings.stale, n.findings.servers = !n.Ready(now) || n.awayAt != clock.Never, n.replica.Servers()
	if site.Site().IsSplit() || !n.isSite() {
		n.findings.Breaches = append(n.findings.Breaches, n.store.Unlogged()...)
	}
}

// exchangeFindings must come between any change of the store, or of what the site knows, and the next reply.
func (n *Node) exchangeFindings() {
	f := &n.findings
	if !n.isSite() && n.store.Owings != n.listedOwings && n.now >= n.nextListing {
		owed := n.store.Unlogged()
		f.Breaches, n.listedOwings, n.nextListing = append(f.Breaches, owed...), n.store.Owings, n.now.Add(time.Duration(len(owed))*listingPause)
	}
	if n.now >= n.nextEnds {
		f.Ends, n.nextEnds = append(f.Ends, n.store.Ended(n.knownUnlogged().Breaches)...), n.now.Add(endsEvery)
	}
	if n.isSite() {
		if own := n.TakeFindings(); own != nil {
			n.Learn(n.now, own)
		}
		n.tendUnlogged()
		n.expireTraces()
		n.handOver()
	}
	if known := n.knownUnlogged(); known != n.heardUnlogged {
		n.heardUnlogged = known
		n.store.Recall(known.Breaches)
	}
	// The limits that a version has narrowed may be in force at the site, and not yet here.
	if site := &n.site; site.ledger != nil && site.era == n.era && site.version >= n.nextVersion {
		if n.nextVersion = site.version + 1; site.ledger.Revision > n.ledger.Revision {
			n.store.Recall(n.ledger.Lacking(site.ledger).Breaches)
		}
	}
	all := n.recentDepartures()
	for _, n.adopted = range all[slices.Index(all, n.adopted)+1:] {
		n.store.Adopt(n.adopted.at, n.Partition, n.adopted.traces)
	}
}
