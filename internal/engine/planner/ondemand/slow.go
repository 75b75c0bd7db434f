package ondemand

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// MayBeSlow reports whether a sample group may have to be read ahead, for questions with this deadline.
func MayBeSlow(store *evidence.Store, index int32, deadline time.Duration) bool {
	sampleGroup := store.SampleGroup(index)
	return sampleGroup.Kind == wire.Live || sampleGroup.Kind == wire.Stepped && !prospect.ReadsFit(allowFor(store, sampleGroup.Station, 2*sampleGroup.SlowestLag), deadline)
}

// allowFor is how long to allow from a probe until its reply, if the station is busy with it for that long.
func allowFor(store *evidence.Store, station int32, busy time.Duration) time.Duration {
	if process := store.Station(station).Process; process != nil {
		busy += process.RoundTrip
	}
	return prospect.BatchTime(busy)
}

// slowSet is the on-demand sensors of a set that may not all be read within a deadline.
type slowSet struct {
	// barely is the simulated ones that usually can be. Each sample of theirs is exact, if it is read as soon as it begins.
	// Each of barely and late is nil if it has no sensors.
	barely, late Tighten
	lateSensors  int
	// one is how long to allow for the slowest of the late, and line for all those that share a line.
	one, line time.Duration
}

func (a *Ahead) slowMembers(set *query.Set, deadline time.Duration) (slow slowSet) {
	var barely, late []int32
	for _, sensor := range set.Members {
		state := a.store.Sensor(sensor)
		sampleGroup, trip, sharers := a.store.SampleGroup(state.SampleGroup), 2*state.Lag, 1
		if request := a.store.Layout.RequestOf(sensor); request != nil {
			sharers = len(request.Line.Requests)
		}
		switch line := allowFor(a.store, sampleGroup.Station, time.Duration(sharers)*trip); {
		case sampleGroup.Kind == wire.Periodic || a.store.WhenAsked(sensor) || prospect.ReadsFit(line, deadline):
		case sampleGroup.Kind == wire.Stepped && prospect.BarelyFits(trip, deadline):
			barely = append(barely, sensor)
		default:
			late, slow.one, slow.line = append(late, sensor), max(slow.one, allowFor(a.store, sampleGroup.Station, trip)), max(slow.line, line)
		}
	}
	if barely != nil {
		slow.barely = a.rounds.Over(barely)
	}
	if late != nil {
		slow.late, slow.lateSensors = a.rounds.Over(late), len(late)
	}
	return slow
}
