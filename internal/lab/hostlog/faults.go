package hostlog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

const (
	// LeastParting is the shortest loss of the network that counts. A shorter one excuses nothing.
	LeastParting = time.Second
	// An outage is an order's if it begins from earlyBy before it to lateBy after. On a thousand machines an order can take a minute.
	earlyBy, lateBy = 2 * time.Second, 90 * time.Second
)

// verdict is the faults and flaws found so far, and the orders that no outage has matched yet.
type verdict struct {
	*Run
	open   []Order
	faults []workload.Fault
	flaws  []string
	notes  []string
}

// Faults gives each order the times that the logs show. An outage without an order excuses nothing, and an order without an outage is a flaw.
// So is a server's outage without an order, since the server may have caused it. A field host's is only noted.
func (r *Run) Faults(orders []Order, v *inventory.Inventory) (faults []workload.Fault, flaws, notes []string) {
	d := &verdict{Run: r, open: slices.DeleteFunc(slices.Clone(orders), func(o Order) bool { return r.lost(o.Host) })}
	d.fields(d.servers(), v)
	for _, host := range r.Present() {
		events := r.Events[host.Name]
		if slices.ContainsFunc(events, func(e Event) bool { return e.Kind == Crashed && e.At.After(r.Zero) }) {
			d.flaw("the program of %s failed by itself", host.Name)
		}
		if host.Role != launch.Server && (len(r.readings(events, Joined)) != 1 || len(r.readings(events, Finished)) != 1) {
			d.flaw("%s did not run once, from the start to the end", host.Name)
		}
	}
	for _, o := range d.open {
		d.flaw("the %s of %s that was ordered at %v is not in its log", o.Kind, o.Host, o.At)
	}
	slices.SortStableFunc(d.faults, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	return d.faults, d.flaws, d.notes
}

func (d *verdict) flaw(format string, args ...any) {
	d.flaws = append(d.flaws, fmt.Sprintf(format, args...))
}

func (d *verdict) strike(f workload.Fault, s span) {
	f.At, f.For = s.from, s.until-s.from
	d.faults = append(d.faults, f)
}

// ordered uses up the first order that an outage fits, and returns its kind.
func (d *verdict) ordered(host string, outage span) workload.Kind {
	i := slices.IndexFunc(d.open, func(o Order) bool {
		return o.Host == host && o.At-earlyBy <= outage.from && outage.from <= o.At+lateBy
	})
	if i < 0 {
		return ""
	}
	kind := d.open[i].Kind
	d.open = slices.Delete(d.open, i, i+1)
	return kind
}

// servers returns the times in which none was up.
func (d *verdict) servers() (noneUp spans) {
	servers := d.Present().With(launch.Server)
	if len(servers) == 0 {
		d.flaw("every server was lost")
		return nil
	}
	noneUp, blackouts := d.whole(), d.whole()
	for _, server := range servers {
		var dark spans
		downs := d.downs(server.Name)
		for _, down := range downs {
			kind := d.ordered(server.Name, down)
			if kind == "" {
				d.flaw("the server %s was down %v, with no fault ordered", server.Name, down)
				continue
			}
			d.strike(workload.Fault{Kind: workload.Kill, Server: server.Number}, down)
			if kind == workload.Blackout {
				dark = append(dark, down)
			}
		}
		noneUp, blackouts = noneUp.within(downs), blackouts.within(dark)
	}
	for _, blackout := range blackouts {
		d.strike(workload.Fault{Kind: workload.Blackout}, blackout)
	}
	return noneUp
}

func (d *verdict) fields(noneUp spans, v *inventory.Inventory) {
	unreached := d.whole()
	for _, field := range d.Present().With(launch.Field) {
		unreached = unreached.within(d.partings(field.Name))
	}
	for _, s := range unreached.outside(noneUp) {
		d.flaw("no field host reached a server %v, though one was up", s)
	}
	for _, field := range d.Hosts.With(launch.Field) {
		cut := workload.Fault{Kind: workload.Cut, Stations: d.Hosts.Stations(field, v)}
		if d.lost(field.Name) {
			d.strike(cut, d.silence(field))
		}
		for _, parting := range d.partings(field.Name) {
			own := spans{parting}.outside(noneUp)
			if len(own) > 0 && d.ordered(field.Name, own[0]) == "" {
				d.notes = append(d.notes, fmt.Sprintf("%s reached no server %v, which was not ordered and excuses nothing", field.Name, parting))
				continue
			}
			for _, s := range own {
				d.strike(cut, s)
			}
		}
	}
}
