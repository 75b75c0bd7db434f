package sensor

import (
	"math"

	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

// mayReportPast reports whether a probe can be answered with nothing after sample k. No report may go back before an earlier one,
// and trouble since then must be told.
func (s *Sensor) mayReportPast(k int64) bool {
	if k >= s.history.latest || s.seq > 0 && k < s.reported || s.unconfirmed || s.stretched != s.limits || s.rateBroken {
		return false
	}
	for ; k <= s.history.latest; k++ {
		if math.IsNaN(s.history.at(k)) {
			return false
		}
	}
	return true
}

// reportPast is the reply that it would have given at sample k. It has no promise if that would have lapsed since.
func (s *Sensor) reportPast(from, k int64) *wire.Report {
	r, later := s.report(from, false), s.history.latest-k
	r.Values = s.history.since(min(from, k-wire.RecentSamples+1))
	r.Sample, r.Values = k, r.Values[:int64(len(r.Values))-later]
	r.Skipped, r.HeldFor = s.history.skipped>>later&(1<<len(r.Values)-1), later
	r.Profile.Level, r.Profile.LevelPair = 0, wire.LevelPair{} // They are of the present.
	s.promise, s.reported = wire.Promise{}, k
	if promise, ok := shape.Choose(&s.terms, &r.Profile, s.limits, k, s.history.at(k)); ok && s.holds(&promise) {
		s.promise, s.promise.Number = promise, 2*s.seq
	}
	r.Promise = s.promise
	return r
}
