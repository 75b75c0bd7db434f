package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/query"
)

func (p *replier) explain(g *group, add func(deal.Explanation)) {
	r := p.round
	if g.index == 0 {
		slices.Sort(r.probed)
	}
	p.reader.eachListed(p.now, r, g, func(s *prospect.Setting, sensor int32, one listed) {
		have, basis, row := one.have, one.basis, new(p.store.Inventory.At(sensor))
		x := deal.Explanation{Sensor: row.ID, Station: row.Station, Low: have.Lo, High: have.Hi, Incarnation: one.incarnation, Seq: one.seq, Why: api.WhyTightEnough}
		_, x.Probed = slices.BinarySearch(r.probed, p.store.Layout.ProbedAs(sensor))
		var o prospect.Status
		if r.lane.Term(sensor, have).Width() > 0 {
			o = s.Status(sensor, have, basis)
		} else if have.Width() >= row.Limits.Width() {
			// Its limits settle its part of a count, so it cannot be too slow. It may still be broken.
			if o = s.Status(sensor, have, basis); o.Why == api.WhyTooSlow {
				o = prospect.Status{}
			}
		}
		// Nothing is wrong with a sensor that has told both of the samples that may be current, or all that its deadband allows.
		told := basis == evidence.Read && p.store.Sensor(sensor).Deadband(s.SampleGroup) > 0
		exact := have.Width() == 0 || o.Prospect == prospect.Spent && (told || s.View.First != s.View.Last)
		// Nor with one that was read on demand in time, although no read can narrow it further.
		inTime := o.Prospect == prospect.Hopeless && o.Why == api.WhyTooSlow && s.WidensOn() && one.seq != 0 && s.JustRead(sensor, have)
		switch {
		case o.Blocks() && !exact && !inTime:
			x.Why = o.Why
		case x.Probed:
			x.Why = api.WhyProbed
		case exact:
			x.Why = api.WhyExact
		}
		add(x)
	})
}

// contenders is the sensors that may pass a count's test, or hold the extreme.
func (p *replier) contenders(g *group) (all []tally.Contender) {
	a := p.round.lane.Arithmetic
	whole := g.total.Known(a)
	if whole.Hi > 0 && a.Question.Aggregate == query.Count {
		all = make([]tally.Contender, 0, int(whole.Hi)) // Growing a long list cannot pause.
	}
	p.reader.eachListed(p.now, p.round, g, func(_ *prospect.Setting, sensor int32, one listed) {
		if a.Contends(a.Term(sensor, one.have), whole) {
			all = append(all, a.Contender(sensor, p.store.Inventory.ID(sensor), one.have))
		}
	})
	return all
}
