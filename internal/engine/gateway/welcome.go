package gateway

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// maxUnlisted bounds the names that one link can have remembered.
	maxUnlisted = 1 << 16
	// Two processes with one station's name are told of once in contestEvery.
	contestEvery = time.Minute
	// A station that owes a reply is asked again after askAgain, even if no question needs it.
	askAgain = 2 * time.Second
	// takeoverStep puts a process that asks for a station above the welcomes that may still be on their way to its holder.
	takeoverStep = 16
)

// hello is a station's request for an incarnation and its sensors. It is answered after a barrier, so that the
// incarnation is above any that a server has applied, and the sensors are those of the newest inventory.
type hello struct {
	station       string
	link          *link
	digest, floor uint64
	// knocked says that the station sent it. Otherwise it is made for the process that has the station, which keeps its samples.
	knocked, displaced bool
	// opens stands for a snapshot, and asks only whether the station is the first to speak for its sensors.
	opens bool
	at    clock.Time
}

func (g *Gateway) hear(now clock.Time, h hello) {
	h.at = now
	g.hellos = append(g.hellos, h)
	g.out.Confirm()
}

func (g *Gateway) welcome(now, confirmed clock.Time) {
	due := 0
	for due < len(g.hellos) && g.hellos[due].at <= confirmed {
		due++
	}
	answered := map[hello]bool{}
	for _, h := range g.hellos[:due] {
		if who := (hello{station: h.station, link: h.link, opens: h.opens}); !answered[who] && !h.link.closed {
			answered[who] = true
			g.answer(now, &h)
		}
	}
	g.hellos = slices.Delete(g.hellos, 0, due)
}

func (g *Gateway) answer(now clock.Time, h *hello) {
	station, listed := g.store.Find(h.station)
	if h.opens {
		// The barrier has brought in every frame of a rival that any server can have used before that snapshot.
		if listed && g.isNewSite() && g.store.Station(station).HeardOnly(h.link.process) {
			g.outbox.add(h.link, wire.Order{Station: h.station, First: true})
		}
		return
	}
	if !listed {
		if home, elsewhere := g.homeOf(h.station); elsewhere {
			g.outbox.add(h.link, wire.Order{Station: h.station, Unlisted: true, Redirected: true, Home: home})
			return
		}
		if g.unlisted[h.station] != h.link && h.link.unlisted < maxUnlisted {
			g.unlisted[h.station] = h.link
			h.link.unlisted++
		}
		g.outbox.add(h.link, wire.Order{Station: h.station, Unlisted: true})
		return
	}
	s := g.store.Station(station)
	if h.displaced && now.Sub(h.link.contestedAt) >= contestEvery {
		g.reportContest(now, h.link, s)
	}
	// A new start always takes over, since the last may have died unnoticed. One that was displaced waits until its
	// rival has gone, or the two would take turns for ever.
	if h.displaced && s.Process != nil && s.Process.Key != h.link.process && now < s.Process.OverdueAt() {
		g.outbox.add(h.link, wire.Order{Station: h.station, Displaced: true})
		return
	}
	step := uint64(1)
	if h.knocked {
		step = takeoverStep
	} else if s.Process != nil && s.Process.Key != h.link.process {
		return // It has lost the station since, and will hear so when it next speaks.
	}
	floor := max(s.Incarnation, h.floor, g.firstIncarnation(h.station))
	if s.Digest != s.WantedDigest {
		floor = max(floor, g.aboveFormerHomes(h.station))
	}
	order := wire.Order{Station: h.station, Incarnation: floor + step}
	if h.digest != s.WantedDigest {
		order.SensorList = g.store.SensorList(station)
	}
	g.outbox.add(h.link, order)
}

// aboveFormerHomes is the floor for a station whose sensors have changed, so that their reports never seem to go backwards.
// A roster's lead does the same between partitions, but there is none at level 1.
func (g *Gateway) aboveFormerHomes(station string) uint64 {
	if g.topmost == 0 { // Found anew each time, it would have each welcome of a large edit outdo the last.
		for _, c := range g.store.Cursors {
			g.topmost = max(g.topmost, c.Incarnation)
		}
	}
	return min(g.topmost, g.firstIncarnation(station)+wire.MaxIncarnations/2) // Servers would find much more implausible.
}

// SetOriginal says whether the evidence goes back to the site's founding on empty disks.
func (g *Gateway) SetOriginal(original bool) { g.original = original }

// isNewSite reports whether a station's frames here are all that was ever said of its sensors.
func (g *Gateway) isNewSite() bool { return g.original && g.store.InventoryVersion == 1 }

// Replaced tells a process at once, if it may have put off a when-asked read. It would otherwise hear only when it reports that.
func (g *Gateway) Replaced(former *evidence.Process, station int32) {
	if l := g.linkOf(former); l != nil && g.store.HasWhenAsked(station) {
		g.outbox.add(l, wire.Order{Station: g.store.Station(station).Name, Displaced: true})
	}
}

// reportContest tells the log, and the process that has the station, that a displaced one is still running.
func (g *Gateway) reportContest(now clock.Time, displaced *link, s *evidence.Station) {
	displaced.contestedAt = now
	g.out.Alarm("", fmt.Sprintf("two field processes have run station %q at once; the one that started last has it until it ends", s.Name))
	if s.Process != nil && s.Process.Key != displaced.process && g.byProcess[s.Process.Key] != nil {
		g.outbox.add(g.byProcess[s.Process.Key], wire.Order{Station: s.Name, Contested: true})
	}
}

// welcomeChanged gives their new sensors to the stations that an inventory has added, changed or removed.
func (g *Gateway) welcomeChanged(now clock.Time) {
	g.welcomeListed(now)
	for _, c := range g.store.Cursors {
		station, listed := g.store.Find(c.Name)
		if l := g.linkOf(c.Process); l != nil && g.unlisted[c.Name] != l && (!listed || c.Digest != g.store.Station(station).WantedDigest) {
			g.hear(now, hello{station: c.Name, link: l, digest: c.Digest, floor: c.Incarnation})
		}
	}
}

// tellRemoved tells the moved processes of their stations that no partition has. One that was removed while its process was away
// would otherwise go on reading its sensors for as long as it had nothing to say.
func (g *Gateway) tellRemoved(now clock.Time) {
	for _, c := range g.store.Cursors {
		if !g.moved[c.Process] {
			continue
		}
		_, here := g.store.Find(c.Name)
		if _, anywhere := g.homeOf(c.Name); !here && !anywhere && g.linkOf(c.Process) != nil {
			g.hear(now, hello{station: c.Name, link: g.linkOf(c.Process), digest: c.Digest, floor: c.Incarnation})
		}
	}
}

// welcomeListed answers again the stations that no partition had when they asked.
func (g *Gateway) welcomeListed(now clock.Time) {
	for _, name := range slices.Sorted(maps.Keys(g.unlisted)) {
		_, here := g.store.Find(name)
		if _, anywhere := g.homeOf(name); here || anywhere {
			l := g.unlisted[name]
			l.unlisted--
			delete(g.unlisted, name)
			g.hear(now, hello{station: name, link: l, knocked: true})
		}
	}
}

// mendStations looks after the stations that would otherwise never speak again.
func (g *Gateway) mendStations(now clock.Time) {
	asking := now.Sub(g.askedAt) >= askAgain
	if asking {
		g.askedAt = now
	}
	// Another partition may be missing a station that is idle here, in a process that had lost it when it moved.
	if asking && g.site != nil {
		g.missedAt = now
	}
	factsWait := g.Level != nil && g.Level() < wire.Level2
	for i := range int32(g.store.NumStations()) {
		if g.store.GiveUpOnLost(now, i); factsWait {
			g.tellFacts(i)
		}
		switch s := g.store.Station(i); {
		case s.Process == nil:
		case now >= s.Process.OverdueAt():
			g.missedAt = now
		case !s.Synced:
			g.requests.Snapshots = append(g.requests.Snapshots, i)
			g.AskSnapshot(now, i)
		case g.Holds(i) && g.store.InheritsSilence(i):
			g.orderFor(i).VouchNow = true // The station knows nothing of that, and so would not tell of a recovery unasked.
		case asking && g.store.InheritsSilence(i):
			// Nor need the server that has its link, if that has restarted since.
			g.requests.Vouches = append(g.requests.Vouches, evidence.VouchRequest{SampleGroup: s.FirstSampleGroup, Seq: s.Seq, Deadline: time.Minute})
		case asking && (s.OwedSince != clock.Never || !s.Related()) && now.Sub(s.AskedAt) >= askAgain && g.Holds(i):
			g.orderFor(i).VouchNow = true
		}
	}
}

// AskSnapshot is for a station whose evidence some server lacks.
func (g *Gateway) AskSnapshot(now clock.Time, station int32) {
	s := g.store.Station(station)
	switch l := g.linkOf(s.Process); {
	case l == nil:
	case s.Digest != s.WantedDigest:
		g.hear(now, hello{station: s.Name, link: l, digest: s.Digest, floor: s.Incarnation})
	default:
		g.outbox.add(l, wire.Order{Station: s.Name, Resync: true, Rejected: s.Seq})
	}
}
