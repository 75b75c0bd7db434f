package driver

import (
	"log/slog"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// On a site with credentials, a source that proves too little is not read. Servers refuse such a one,
// but an earlier release or a backup may have stored it. At level 1 its facts come beside its list, a moment later.

// proofs is kept for each station whose list has such sources.
type proofs struct {
	list []wire.Spec
	// bare has their indices, and unread those that are left out at present.
	bare, unread []int
	logged       bool
}

// judgeList returns a station's new list without the sources that are not to be read.
func (d *driver) judgeList(station int, list []wire.Spec) []wire.Spec {
	p, last := &proofs{list: list}, d.proofs[station]
	for i := 0; i < len(list) && d.Levels != nil; i++ {
		if len(source.NeedsOf(list[i])) > 0 {
			p.bare = append(p.bare, i)
		}
	}
	if delete(d.proofs, station); len(p.bare) == 0 {
		return list
	}
	// One that an edit has left alone is read on until its facts come again.
	wasRead := map[wire.Spec]bool{}
	if last != nil {
		for _, spec := range last.readable() {
			wasRead[spec] = true
		}
	}
	p.unread = slices.DeleteFunc(slices.Clone(p.bare), func(i int) bool { return wasRead[list[i]] })
	d.proofs[station] = p
	d.judge(station, p)
	return p.readable()
}

func (p *proofs) readable() []wire.Spec {
	list := slices.Clone(p.list)
	for _, i := range p.unread {
		list[i].Source = ""
	}
	return list
}

func (d *driver) isBarred(station int, request *source.Request) bool {
	p := d.proofs[station]
	if p == nil {
		return false
	}
	_, barred := slices.BinarySearch(p.unread, request.Sensors[0])
	return barred
}

// judge reports whether other sources are to be read than before.
func (d *driver) judge(station int, p *proofs) (changed bool) {
	levels, before := d.Levels(), p.unread
	inForce := slices.ContainsFunc(levels, func(l wire.Levels) bool { return l.Lowest >= wire.Level2 })
	switch {
	case inForce || d.host.KnowsFacts(station):
		var lacking []wire.Spec
		p.unread = nil
		for _, i := range p.bare {
			spec := p.list[i]
			if !inForce {
				spec.Assume = d.host.Stated(station, uint16(i)).String()
			}
			if len(source.NeedsOf(spec)) > 0 {
				p.unread, lacking = append(p.unread, i), append(lacking, spec)
			}
		}
		if len(lacking) > 0 && (!p.logged || !slices.Equal(before, p.unread)) {
			p.logged = true
			slog.Error("sensors are unknown, since their sources prove too little; give each its option, or state its fact", "station", d.Stations[station],
				"lacking", strings.Join(strings.Fields(lack.InSpecs(lacking).String()), " "))
		}
	case slices.ContainsFunc(levels, func(l wire.Levels) bool { return l.Highest < wire.Level3 }):
		p.unread = nil // A server of an earlier release tells no facts, although they may have been stated.
	}
	return !slices.Equal(before, p.unread)
}

// followFacts follows each message of a server.
func (d *driver) followFacts(down *wire.Down) {
	if len(d.proofs) == 0 || down == nil {
		return
	}
	for i := range down.Orders {
		o := &down.Orders[i]
		if o.Stated == nil {
			continue
		}
		station := slices.Index(d.Stations, o.Station)
		if p := d.proofs[station]; p != nil && d.judge(station, p) {
			d.fed.brokers.Enrol(clock.Now(), station, p.readable())
			d.replacePollers(station, p.readable())
		}
	}
}
