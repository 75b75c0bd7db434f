package custody

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/inventory"
)

// Registry is what custody depends on, at one revision.
type Registry struct {
	Revision uint64
	Site     *inventory.Site
	// Owner gives the process that a station is assigned to, or "".
	Owner  func(station string) string
	Ledger Ledger
	// Trial says that the site has no credentials, so that assignments do not count.
	Trial bool
}

// Index finds the devices of stations. It parses a station's sources again only when they have changed. It is safe for concurrent use.
type Index struct {
	mu   sync.Mutex
	site *inventory.Site
	// known is of that site, and earlier of the one before.
	known, earlier map[string]indexed
}

type indexed struct {
	sources  uint64
	devices  []Device
	gateways map[Device]string
}

func (x *Index) of(site *inventory.Site, station string) indexed {
	x.mu.Lock()
	defer x.mu.Unlock()
	if site != x.site {
		x.site, x.known, x.earlier = site, map[string]indexed{}, x.known
	}
	if entry, found := x.known[station]; found {
		return entry
	}
	sources, sum := sourcesOf(site, station), xxhash.New()
	for _, text := range sources {
		_, _ = sum.WriteString(text + "\n") // It cannot fail.
	}
	entry := x.earlier[station]
	if entry.sources != sum.Sum64() {
		entry = indexed{sum.Sum64(), devicesIn(sources), gatewaysIn(sources)}
	}
	x.known[station] = entry
	return entry
}

// View is a registry with its stale tenures worked out. It is never changed.
type View struct {
	Registry
	index *Index
	// stale has the tenures that are stale and reading, and left has them by their stale devices.
	stale []*Tenure
	left  map[Device][]*Tenure
	// inherited has one whose device a station is known to have, and not just its address.
	inherited map[stationsDevice]*Tenure
	splits    map[stationsDevice]*split
	// followed counts the stale tenures of each unit, by its first id.
	followed map[string]int
	// bequests has the stations that wait for stale tenures. heirs is by the process that is to be told of them.
	bequests []bequest
	heirs    func() map[string][]Heir
	// neighbours is by station.
	neighbours func() map[string][]Device
	// Awaited is in the order of the stations that wait.
	Awaited []Wait
}

// Wait says that a station cannot read some of its devices until a process lets go of them.
type Wait struct {
	Station string `json:"station"`
	Process string `json:"waits_for"`
	// From is the station at which that process read them.
	From string `json:"from"`
}

// View takes a pass over the sources of the ledger's stations, and over all if some tenure is stale.
func (x *Index) View(r Registry) *View {
	v := &View{Registry: r, index: x, left: map[Device][]*Tenure{}, followed: map[string]int{}, inherited: map[stationsDevice]*Tenure{}, splits: map[stationsDevice]*split{}}
	v.heirs, v.neighbours = sync.OnceValue(v.findHeirs), sync.OnceValue(v.findNeighbours)
	waits, losses, unitOf := map[Wait]bool{}, map[*Tenure][]Device{}, sync.OnceValue(r.Ledger.unitsByID)
	readAt := map[*Tenure]string{} // It has those that stand for heirs.
	for i := range r.Ledger {
		t := &r.Ledger[i]
		for _, h := range t.Heirs {
			if slices.ContainsFunc(h.Devices, func(d Device) bool { return has(v.devicesOf(t.Station), d) }) {
				waits[Wait{t.Station, h.Process, h.Station}] = true
			}
			if len(h.Devices) > 0 {
				readAt[v.followHeir(t, h, unitOf)] = h.Station
			}
		}
		if v.noteSplits(t, waits); !t.Reading {
			continue
		}
		given, moved := v.devicesOf(t.Station), v.hasMoved(t)
		lost := those(t.Devices, func(d Device) bool { return moved || !has(given, d) })
		for _, d := range lost {
			v.left[d] = append(v.left[d], t)
		}
		if len(lost) > 0 {
			v.stale = append(v.stale, t)
		}
		v.followDeparted(t, lost, unitOf)
		if losses[t] = lost; (moved || t.Wanted) && len(given) > 0 {
			waits[Wait{t.Station, t.Holder.Process, t.Station}] = true
		}
	}
	for i := 0; i < len(r.Site.Slices()) && len(v.left) > 0; i++ {
		for _, station := range r.Site.Slices()[i].Stations {
			for _, d := range v.devicesOf(station.Name) {
				if t := v.blocker(station.Name, d); t != nil && readAt[t] != "" {
					waits[Wait{station.Name, t.Holder.Process, readAt[t]}] = true
				} else if t != nil {
					waits[Wait{station.Name, t.Holder.Process, t.Station}] = true
					v.bequests = append(v.bequests, bequest{t, station.Name, losses[t]})
				}
			}
		}
	}
	v.Awaited = slices.SortedFunc(maps.Keys(waits), func(a, b Wait) int { return strings.Compare(a.Station+"\n"+a.From, b.Station+"\n"+b.From) })
	return v
}

func (v *View) devicesOf(station string) []Device { return v.index.of(v.Site, station).devices }

// hasMoved reports whether the station has been taken from its holder.
func (v *View) hasMoved(t *Tenure) bool {
	owner := v.Owner(t.Station)
	return !v.Trial && owner != t.Holder.Process && (owner != "" || t.Assigned)
}

// blocker returns the tenure of another station that keeps a device from this one, or nil.
// A station that has had the address has a device of its own, unless it has that tenure's sensors, or had it in that place and has left.
func (v *View) blocker(station string, d Device) *Tenure {
	if t := v.inherited[stationsDevice{station, d}]; t != nil {
		return t
	}
	for _, t := range v.left[d] {
		if own := v.Ledger.of(station); t.Station != station && (!has(own.Devices, d) || own.Holder.follows(t.Holder) && v.hasMoved(&own)) {
			return t
		}
	}
	return nil
}

// WaitsFor names a process that a station waits for, or is empty.
func (v *View) WaitsFor(station string) string {
	if i, found := slices.BinarySearchFunc(v.Awaited, station, func(w Wait, name string) int { return strings.Compare(w.Station+"\n", name+"\n") }); found {
		return v.Awaited[i].Process
	}
	return ""
}
