//go:build invariants

package evidence

import (
	"fmt"
	"slices"
	"time"
)

// lastCheck is the store as CheckCaches last saw it.
type lastCheck struct {
	sensors   []Sensor
	revisions []uint32
}

// CheckCaches works out every cache anew, and panics at the first that differs.
func (s *Store) CheckCaches() {
	for b := range s.sampleGroups {
		s.checkSummary(&s.sampleGroups[b])
	}
	for station := range int32(len(s.stations)) {
		s.checkTrouble(station)
	}
	for i := range int32(len(s.sensors)) {
		var k sketch
		s.drawSketch(&k, &s.sensors[i], i)
		s.mustBeFresh("sketch", i, k == s.sketches[i])
		s.mustBeFresh("lag", i, s.sensors[i].lagMs() == s.lagsMs[i])
		s.checkProbe(i)
		s.checkRevision(i)
	}
	s.checked = lastCheck{append(s.checked.sensors[:0], s.sensors...), slices.Clone(s.revisions)}
}

func (s *Store) checkSummary(sampleGroup *SampleGroup) {
	var unhealthy int32
	var slowest time.Duration
	for i := sampleGroup.First; i < sampleGroup.End; i++ {
		sensor := &s.sensors[i]
		unhealthy, slowest = unhealthy+int32(bit(sensor.isUnhealthy())), max(slowest, sensor.Lag)
		s.mustBeFresh("summary", i, sampleGroup.Carries || !sensor.Carried())
	}
	s.mustBeFresh("summary", sampleGroup.First, unhealthy == sampleGroup.unhealthy && sampleGroup.Troubled == (unhealthy > 0) && slowest == sampleGroup.SlowestLag)
}

// checkTrouble finds a station that would be passed over as sound, although it is not.
func (s *Store) checkTrouble(station int32) {
	first, troubled := s.Inventory.Stations[station].First, s.isTroubled(station)
	s.mustBeFresh("lapse", first, !troubled || !s.trouble.noneCanLapse)
	if s.trouble.stations[station].until > relistAt(s.now.Add(time.Second)) {
		s.mustBeFresh("trouble", first, !troubled && !s.Lost(s.now, station))
	}
}

// checkProbe allows the caches to cover more than the probe does. A live sensor's probes have none.
func (s *Store) checkProbe(i int32) {
	p, tag, last := &s.probes[i], s.probeTags[i], &s.sampleGroups[s.sensors[i].SampleGroup].LastProbe
	s.mustBeFresh("cost", i, tag.cost == -above(-s.sensors[i].Cost))
	if p.Sent && s.Layout.RequestOf(i) == nil {
		s.mustBeFresh("probe", i, int32(tag.through-uint32(p.Through)) >= 0 && last.Sent && last.Through >= p.Through && last.SentAt >= p.SentAt)
	}
}

// checkRevision finds a change that a reader would not come back for.
func (s *Store) checkRevision(i int32) {
	station := s.StationOf(i)
	if s.checked.sensors == nil || s.checked.revisions[station] != s.revisions[station] {
		return
	}
	was, is := &s.checked.sensors[i], &s.sensors[i]
	sameEvidence := was.Latest == is.Latest && was.LatestSample == is.LatestSample && was.Limits == is.Limits && was.Step == is.Step && was.Promise == is.Promise
	s.mustBeFresh("revision", i, sameEvidence && was.isUnhealthy() == is.isUnhealthy())
}

func (s *Store) mustBeFresh(cache string, sensor int32, fresh bool) {
	if !fresh {
		panic(fmt.Sprintf("stale cache: the %s of sensor %s", cache, s.Inventory.ID(sensor)))
	}
}
