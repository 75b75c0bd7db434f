package custody

import (
	"maps"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// RivalWait is longer than a running process takes to hear that it is displaced, and to end its requests.
	// One with no link to this server is most likely dead, and gets less.
	RivalWait, unlinkedWait = 5 * time.Second, time.Second
	// Lease is how long a process goes on polling a shared station after it last heard a server. A rival waits for sharedWait.
	Lease, sharedWait = 5 * time.Second, 7 * time.Second
	// twinWait is how long a linked holder has to show that it runs, when another start has its place.
	twinWait = time.Second
	// relinkWithin is how soon a process is back whose link a server has closed, as it does for a station that has moved.
	relinkWithin = 2 * time.Second
	// RecordWait is longer than an election.
	RecordWait = 2 * time.Second
	// MaxAmendment bounds one's encoded tenures, in bytes. That allows a station over 20,000 devices.
	MaxAmendment = 200 << 10
	// maxClaimed bounds the stations and devices that one link can have remembered.
	maxClaimed = 1 << 21
)

// Keeper is one server's side. It does no I/O, and is not safe for concurrent use. The zero value is ready.
type Keeper struct {
	links map[uint64]*link
	// latest has the link that last claimed each station.
	latest map[string]*link
	// linked has, during a review, the latest link of each start. Numbers begin at 1.
	linked map[Claimant]uint64
	// closed has those that have just been dropped, oldest first.
	closed []*link
}

type link struct {
	Claimant
	speaksFor          func(station string) bool
	claims             map[string]*heard
	claimed            int
	openedAt, closedAt clock.Time
	rivalled           []string
	// outlived has the other starts in its place that it has been asked about, and whether it has answered. earlier is yet to be sent.
	outlived map[uint64]bool
	earlier  []uint64
}

// outlives reports whether the process has shown that it runs since another start in its place did. If not, it is asked to.
func (l *link) outlives(other Claimant) bool {
	answered, asked := l.outlived[other.Start]
	if !asked {
		l.outlived[other.Start], l.earlier = false, append(l.earlier, other.Start)
	}
	return answered
}

type heard struct {
	Claim
	at clock.Time
	// recorded says that the ledger has had it. So a link that lingers does not take the station back from a rival.
	recorded bool
	told     *Grant
}

// Hear takes a link's message. speaksFor says which stations its process may have at present.
func (k *Keeper) Hear(now clock.Time, number uint64, c *Claims, speaksFor func(station string) bool) {
	if k.links == nil {
		k.links, k.latest = map[uint64]*link{}, map[string]*link{}
	}
	l := k.links[number]
	if l == nil {
		l = &link{Claimant: c.Claimant, speaksFor: speaksFor, openedAt: now, claims: map[string]*heard{}, outlived: map[uint64]bool{}}
		for _, other := range k.links {
			if other.follows(l.Claimant) && other.Start != l.Start {
				other.outlives(l.Claimant) // One that answers is a clone's twin, and no earlier start.
			}
		}
		k.links[number] = l
		k.closed = slices.DeleteFunc(k.closed, func(old *link) bool { return l.follows(old.Claimant) })
	}
	for _, start := range c.Outlives {
		if _, asked := l.outlived[start]; asked {
			l.outlived[start] = true
		}
	}
	for _, claim := range c.List {
		known, claimed := l.claims[claim.Station], l.claimed+1+len(claim.Devices)
		if known != nil {
			known.told, claimed = nil, claimed-1-len(known.Devices) // If this is a repeat, the answer was lost.
		}
		if known != nil && known.Serial >= claim.Serial || claimed > maxClaimed || !slices.IsSorted(claim.Devices) {
			continue
		}
		if l.claims[claim.Station], l.claimed = (&heard{Claim: claim, at: now}), claimed; len(claim.Devices) > 0 && speaksFor(claim.Station) {
			if rival := k.latest[claim.Station]; rival != nil && rival.Start != l.Start {
				rival.rivalled = append(rival.rivalled, claim.Station)
			}
			k.latest[claim.Station] = l
		}
	}
}

// Drop forgets a link that has closed. That says nothing of its process.
func (k *Keeper) Drop(now clock.Time, number uint64) {
	if l := k.links[number]; l != nil {
		k.forgetClosed(now)
		k.closed, l.closedAt = append(k.closed, l), now
		for station := range l.claims {
			if k.latest[station] == l {
				delete(k.latest, station)
			}
		}
		delete(k.links, number)
	}
}

func (k *Keeper) forgetClosed(now clock.Time) {
	for len(k.closed) > 0 && now.Sub(k.closed[0].closedAt) >= relinkWithin {
		k.closed = k.closed[1:]
	}
}

// Standing is how far a server can go by its registry.
type Standing uint8

// The standings.
const (
	// Current is the usual one.
	Current Standing = iota
	// Behind says that other servers have a later inventory.
	Behind
	// Unkept says that the site's level has no ledger. A claim then waits only for linked processes, and only for RivalWait.
	Unkept
)

// Work is what a review has found to do.
type Work struct {
	Amendment
	// Grants is by link.
	Grants map[uint64]*Grants
	// Pending says that time alone may bring more.
	Pending bool
	size    int
}

func (w *Work) put(t Tenure) {
	if w.Pending = true; w.size+t.Msgsize() <= MaxAmendment {
		t.Version++
		w.Tenures, w.size = append(w.Tenures, t), w.size+t.Msgsize()
	}
}

func (w *Work) end(t Tenure) {
	t.Reading = false
	w.put(t)
}

// Review is to be called after each Hear, with each new view, and again soon while its work is pending.
func (k *Keeper) Review(now clock.Time, v *View, standing Standing) *Work {
	w := &Work{Amendment: Amendment{Revision: v.Revision}, Grants: map[uint64]*Grants{}}
	k.linked = map[Claimant]uint64{}
	for number, l := range k.links {
		k.linked[l.Claimant] = max(k.linked[l.Claimant], number)
	}
	k.forgetClosed(now)
	contested := sync.OnceValue(func() map[Device]bool { return k.contested(v) })
	for _, number := range slices.Sorted(maps.Keys(k.links)) {
		l := k.links[number]
		news := &Grants{Rivalled: l.rivalled}
		for _, station := range slices.Sorted(maps.Keys(l.claims)) {
			c := l.claims[station]
			grant := &Grant{}
			if standing != Unkept {
				grant = k.judge(now, l, c, v, standing, w)
				l.noteStandby(c, v, w)
			} else if c.told == nil && c.waitsWithNoLedger(now, contested) {
				grant, w.Pending = nil, true
			}
			if grant != nil && (c.told == nil || !grant.isLike(c.told)) {
				grant.Station, grant.Serial = station, c.Serial
				news.List, c.told = append(news.List, *grant), grant
			}
		}
		k.endEarlierStarts(l, v, w)
		if news.Earlier, l.earlier, l.rivalled = l.earlier, nil, nil; len(news.List)+len(news.Rivalled)+len(news.Earlier) > 0 {
			w.Grants[number] = news
		}
	}
	k.endRemnants(v, w)
	forgetLostDevices(v, w)
	return w
}

func (c *heard) waitsWithNoLedger(now clock.Time, contested func() map[Device]bool) bool {
	waited := now.Sub(c.at)
	return c.Shared && len(c.Devices) > 0 && waited < sharedWait || waited < RivalWait && slices.ContainsFunc(c.Devices, func(d Device) bool { return contested()[d] })
}

// hasStandby reports whether a linked process in another place hosts the station too.
func (k *Keeper) hasStandby(l *link, station string) bool {
	for _, other := range k.links {
		if !other.follows(l.Claimant) && other.claims[station] != nil && other.speaksFor(station) {
			return true
		}
	}
	return false
}

// isTwin reports whether a linked start in a link's place has shown that it runs beside it.
func (k *Keeper) isTwin(start Claimant, l *link) bool {
	other := k.links[k.linked[start]]
	return other != nil && other.outlives(l.Claimant)
}

// noteStandby tells a holder of its standby through the ledger, since they may have no server in common.
func (l *link) noteStandby(c *heard, v *View, w *Work) {
	if !c.Shared || len(c.Devices) > 0 {
		return
	}
	held := v.Ledger.of(c.Station)
	if !held.Reading || held.Holder == l.Claimant || !l.isRightful(c.Station, v) {
		return
	}
	if cloned := held.Cloned || l.follows(held.Holder) && l.outlives(held.Holder); !held.isPaired() || cloned != held.Cloned {
		held.Standby, held.Cloned = true, cloned
		w.put(held)
	}
}

func (l *link) isRightful(station string, v *View) bool {
	owner := v.Owner(station)
	return l.speaksFor(station) && (owner == "" || owner == l.Process)
}

// contested stands in for the ledger. It has the devices that linked processes have yet to let go of.
func (k *Keeper) contested(v *View) map[Device]bool {
	all := map[Device]bool{}
	for _, l := range slices.AppendSeq(slices.Clone(k.closed), maps.Values(k.links)) {
		for station, c := range l.claims {
			latest, given := k.latest[station], v.devicesOf(station)
			for _, d := range c.Devices {
				if latest != nil && latest.Start != l.Start || !has(given, d) {
					all[d] = true
				}
			}
		}
	}
	return all
}

func (g *Grant) isLike(other *Grant) bool {
	return g.WaitsFor == other.WaitsFor && g.Shared == other.Shared && g.Unrecorded == other.Unrecorded && slices.Equal(g.Withheld, other.Withheld)
}

// judge returns nil while there is nothing to say.
func (k *Keeper) judge(now clock.Time, l *link, c *heard, v *View, standing Standing, w *Work) *Grant {
	held, waited, patience := v.Ledger.of(c.Station), now.Sub(c.at), unlinkedWait
	if held.Shared || c.Shared {
		patience = sharedWait
	} else if k.linked[held.Holder] > 0 {
		patience = RivalWait
	}
	switch rival := held.Reading && held.Holder != l.Claimant; {
	case held.Holder == l.Claimant && held.Serial > c.Serial:
		return nil // Another link has brought a later claim.
	case held.Holder != l.Claimant && len(c.Devices) == 0:
		return &Grant{}
	case !rival:
	case !l.speaksFor(c.Station) || l.follows(held.Holder) && k.linked[held.Holder] > k.linked[l.Claimant]:
		return nil
	case l.follows(held.Holder) && !l.outlives(held.Holder):
		return nil
	case l.follows(held.Holder) && !held.Cloned && !c.Shared && !k.isTwin(held.Holder, l):
		if k.linked[held.Holder] > 0 && now.Sub(l.openedAt) < twinWait {
			w.Pending = true
			return nil
		}
	case c.recorded:
		return nil
	// One that was displaced knows that the holder lived, and that it keeps to no lease.
	case v.hasMoved(&held) && l.Process != held.Holder.Process, c.Shared && !held.Shared && !held.Restored:
		return &Grant{Withheld: c.Devices, WaitsFor: held.Holder.Process}
	case waited < patience:
		w.Pending = true
		return nil
	default:
		waited -= patience
		if remnant := v.remnantOf(&held); len(remnant.Devices) > 0 && !v.Ledger.of(remnant.Station).Reading {
			if w.put(remnant); waited < RecordWait {
				return nil
			}
		}
	}
	next, grant := l.tenureFor(c, &held, v)
	if held.Holder != l.Claimant {
		inherits := held.isPaired() && l.Process == held.Holder.Process // The standby may only be away.
		next.Shared = inherits || (held.isPaired() || held.Version > 0 && !l.follows(held.Holder)) && k.hasStandby(l, c.Station)
		next.Standby, next.Cloned = false, inherits && held.Cloned || l.follows(held.Holder) && k.isTwin(held.Holder, l)
	}
	next.Shared, next.Restored = next.Shared || c.Shared, false
	grant.Shared = next.isPaired()
	if next.isLike(&held) || !next.Reading && held.Holder != l.Claimant {
		c.recorded = c.recorded || next.isLike(&held)
		return grant
	}
	w.put(next)
	if grant.Unrecorded = true; waited < RecordWait || standing == Behind {
		return nil
	}
	return grant
}

// tenureFor returns what a claim comes to, if no rival stands in its way.
func (l *link) tenureFor(c *heard, held *Tenure, v *View) (Tenure, *Grant) {
	next, grant, given := *held, new(Grant), v.devicesOf(c.Station)
	reads, rightful := held.Reading && held.Holder == l.Claimant, l.isRightful(c.Station, v)
	granted := those(c.Devices, func(d Device) bool {
		blocker := v.blocker(c.Station, d)
		if reads && has(held.Devices, d) || rightful && has(given, d) && blocker == nil {
			return true
		}
		if grant.Withheld = append(grant.Withheld, d); blocker != nil {
			grant.WaitsFor = blocker.Holder.Process
		}
		return false
	})
	// One that reads nothing keeps its list, to show which devices the station has had.
	if next.Holder, next.Serial, next.Reading = l.Claimant, c.Serial, len(granted) > 0; next.Reading {
		next.Devices = granted
	}
	if rightful {
		next.Assigned = v.Owner(c.Station) != ""
	}
	return next, grant
}

// endEarlierStarts is for a process that was stopped when its devices were moved, and has started again.
func (k *Keeper) endEarlierStarts(l *link, v *View, w *Work) {
	for _, t := range v.stale {
		if l.follows(t.Holder) && k.linked[t.Holder] == 0 && l.outlives(t.Holder) {
			w.end(*t)
		}
	}
}

// endRemnants is for a process that has returned to find its station taken over, and has let go.
func (k *Keeper) endRemnants(v *View, w *Work) {
	for _, t := range v.stale {
		if t.station() == t.Station {
			continue
		}
		for _, l := range k.links {
			if c := l.claims[t.station()]; l.Claimant == t.Holder && c != nil && c.Serial > t.Serial && !slices.ContainsFunc(c.Devices, func(d Device) bool { return has(t.Devices, d) }) {
				w.end(*t)
			}
		}
	}
}

// forgetLostDevices sees to it that a station which gets a device back waits like any other.
func forgetLostDevices(v *View, w *Work) {
	for _, t := range v.Ledger {
		if t.Reading {
			continue
		}
		given := v.devicesOf(t.Station)
		if kept := those(t.Devices, func(d Device) bool { return has(given, d) }); len(kept) < len(t.Devices) {
			t.Devices = kept
			w.put(t)
		}
	}
}
