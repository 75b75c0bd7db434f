package keeper

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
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
func (k *Keeper) TakeFindings() *Findings {
	f := k.findings
	if k.findings = (Findings{}); len(f.Breaches)+len(f.Ends)+len(f.Departing) == 0 {
		return nil
	}
	return new(f)
}

// Learn gives the site's node the findings of any node on this server. It tells the others at once.
func (k *Keeper) Learn(f *Findings) {
	if k.node.Replica() == nil {
		return
	}
	if news := k.learn(&f.Amendment); len(news.Breaches)+len(news.Ends) > 0 {
		k.tellOthers(firstPart(news))
	}
	if k.keepTraces(evidence.Moment{Earliest: f.tracedAt, Latest: k.now()}, f.Departing); len(f.Departing) == 0 || f.stale {
		return
	}
	told := f.Departing
	if len(told) > mostToldTraces {
		k.queueHandovers(f)
		told = slices.DeleteFunc(slices.Clone(told), func(t evidence.Trace) bool { return t.SilentFor == 0 })
	}
	for server := range k.others {
		k.node.TellTraces(server, told[:min(len(told), mostToldTraces)], f.tracedAt)
	}
}

func (f *finding) recentDepartures() []*departure {
	if f.departures == nil {
		return nil
	}
	return *f.departures
}

// dateTraces allows for however long a peer's message has been on its way.
func (k *Keeper) dateTraces(from int, tracedAt clock.Time) evidence.Moment {
	at, _ := k.node.Replica().Date(k.now(), from, tracedAt)
	return evidence.Moment{Earliest: at.Earliest, Latest: k.now()} // An older release gives no date.
}

// HearTraces takes those of sensors that have left another server's slices.
func (k *Keeper) HearTraces(from int, tracedAt clock.Time, traces []evidence.Trace) {
	k.keepTraces(k.dateTraces(from, tracedAt), traces)
}

func (k *Keeper) keepTraces(at evidence.Moment, traces []evidence.Trace) {
	if len(traces) > 0 {
		k.departures = new(append(slices.Clip(k.recentDepartures()), &departure{at, traces}))
	}
}

// SetLagging tells the site's node which of this server's partitions may have yet to take the sensors that moved to them.
func (k *Keeper) SetLagging(partitions []uint64) { k.lagging = partitions }

// expireTraces takes all the old departures at once, so that no sensor's trace outlasts a newer one for the same partition.
func (k *Keeper) expireTraces() {
	isOld := func(d *departure) bool { return k.now().Sub(d.at.Latest) > traceLife }
	all := k.recentDepartures()
	if len(all) == 0 || !isOld(all[0]) || k.now() < k.nextExpiry {
		return
	}
	unwanted := func(t evidence.Trace) bool { return !slices.Contains(k.lagging, t.Partition) }
	var kept []*departure
	for _, d := range all {
		if isOld(d) && len(k.lagging) == 0 {
			continue
		} else if isOld(d) && slices.ContainsFunc(d.traces, unwanted) {
			d = &departure{d.at, slices.DeleteFunc(slices.Clone(d.traces), unwanted)}
		}
		if len(d.traces) > 0 {
			kept = append(kept, d)
		}
	}
	k.departures, k.nextExpiry = &kept, k.now().Add(expireEvery)
}

// Foresee gives the site what must not be lost when a later inventory moves this node's sensors. stale is as in Findings.
func (k *Keeper) Foresee(now clock.Time, e *evidence.Edition, stale bool) {
	if len(k.findings.Departing) == 0 {
		k.findings.tracedAt = now
	}
	k.findings.Departing = append(k.findings.Departing, k.store().Departing(now, e)...)
	k.findings.stale, k.findings.servers = stale, k.node.Replica().Servers()
	if e.Site.IsSplit() || !k.isSite() {
		k.findings.Breaches = append(k.findings.Breaches, k.store().Unlogged()...)
	}
}

// Fill is for a store that is about to be used for the first time. It may have sensors that the last lacked.
func (k *Keeper) Fill(store *evidence.Store) {
	store.TakeLogged(k.now(), k.ledger.Breaches)
	k.listedOwings, k.heardUnlogged, k.adopted, k.nextVersion = 0, nil, nil, 0
}

// ExchangeFindings must come between any change of the store, or of what the site knows, and the next reply.
func (k *Keeper) ExchangeFindings() {
	f := &k.findings
	if !k.isSite() && k.store().Owings != k.listedOwings && k.now() >= k.nextListing {
		owed := k.store().Unlogged()
		f.Breaches, k.listedOwings, k.nextListing = append(f.Breaches, owed...), k.store().Owings, k.now().Add(time.Duration(len(owed))*listingPause)
	}
	if k.now() >= k.nextEnds {
		f.Ends, k.nextEnds = append(f.Ends, k.store().Ended(k.knownUnlogged().Breaches)...), k.now().Add(endsEvery)
	}
	if k.isSite() {
		if own := k.TakeFindings(); own != nil {
			k.Learn(own)
		}
		k.tendUnlogged()
		k.expireTraces()
		k.handOver()
	}
	if known := k.knownUnlogged(); known != k.heardUnlogged {
		k.heardUnlogged = known
		k.store().Recall(known.Breaches)
	}
	// The limits that a version has narrowed may be in force at the site, and not yet here.
	if site := &k.site; site.ledger != nil && site.Era == k.node.Era() && site.Version >= k.nextVersion {
		if k.nextVersion = site.Version + 1; site.ledger.Revision > k.ledger.Revision {
			k.store().Recall(k.ledger.Lacking(site.ledger).Breaches)
		}
	}
	all := k.recentDepartures()
	for _, k.adopted = range all[slices.Index(all, k.adopted)+1:] {
		k.store().Adopt(k.adopted.at, k.config.Partition, k.adopted.traces)
	}
}
