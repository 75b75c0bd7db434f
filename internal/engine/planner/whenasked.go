package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/planner/ondemand"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
)

// A when-asked read counts only from its reply until its period ends, and a round needs one instant at which all of its own do.

// keepInStep takes a plan's when-asked reads out of it if they must wait, and has the round move to when they can be made.
func (ch *chooser) keepInStep(now clock.Time, r *round, g *group, probes []cover.Candidate) []cover.Candidate {
	whenAsked := func(c cover.Candidate) bool { return ch.store.WhenAsked(c.Sensor) }
	if !g.onDemand || !slices.ContainsFunc(probes, whenAsked) {
		return probes
	}
	from, takes, busy := now, time.Duration(0), map[*evidence.Line]time.Duration{}
	for _, c := range probes {
		if request := ch.store.Layout.RequestOf(c.Sensor); whenAsked(c) {
			_, free := ch.periodOf(now, c.Sensor)
			from, takes = max(from, free), max(takes, busy[request.Line]+ch.prober.roundTrip(c.Sensor))
			busy[request.Line] += ch.prober.Underway.LineTime(request)
		}
	}
	at := ondemand.InStep(from, prospect.BatchTime(takes), ch.standingReads(r, g))
	switch {
	case at <= now:
		return probes
	case at.Add(prospect.Lucky(takes)) < r.lastReplyBy:
		if r.moveTo(at); r.dealt != nil {
			r.dealt.stale = true // Nothing is spent, so its coordinator would otherwise see no reason to move.
		}
	}
	return slices.DeleteFunc(probes, whenAsked)
}

// standingReads is the periods of a group's when-asked reads that have not lapsed by the round's instant.
func (ch *chooser) standingReads(r *round, g *group) (standing []ondemand.Period) {
	for i := range g.parts {
		part := &g.parts[i]
		view := ch.store.View(part.sampleGroup, r.instant)
		for _, sensor := range g.members[part.first:part.end] {
			ch.spend(1)
			if lapses, free := view.Period(sensor); lapses > r.instant.At && !gaveNoValue(ch.store.Sensor(sensor)) {
				standing = append(standing, ondemand.Period{Lapses: lapses, Free: free})
			}
		}
	}
	return standing
}

func (s *shared) periodOf(now clock.Time, sensor int32) (lapses, free clock.Time) {
	view := s.store.View(s.store.Sensor(sensor).SampleGroup, evidence.Instant{At: now})
	return view.Period(sensor)
}

// askTime has a station speak. Its sensors cannot be read before it has, and their limits would stand in unchecked.
func (pr *Prober) askTime(now clock.Time, w *waiter, part *part) {
	request := evidence.VouchRequest{SampleGroup: part.sampleGroup, Seq: pr.store.Station(part.station).Seq, Deadline: w.deadline()}
	if pr.Underway.NoteVouch(max(now, pr.tickedAt), request) {
		pr.requests.Vouches = append(pr.requests.Vouches, request)
	}
}
