package sensor

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestPastProbe(t *testing.T) {
	for name, c := range map[string]struct {
		// later is samples 1 to 3. The probe asks about the first.
		later    []float64
		probed   bool
		sample   int64
		promised bool
	}{
		"tells nothing later":                    {[]float64{55, 56, 56}, false, 1, true},
		"makes no promise that has lapsed since": {[]float64{55, 60, 55}, false, 1, false},
		"hides no bad reading":                   {[]float64{55, math.NaN(), 55}, false, 3, true},
		"hides no broken rate":                   {[]float64{55, 90, 90}, false, 3, true},
		"goes back before no report":             {[]float64{55, 56, 56}, true, 3, true},
	} {
		s := New(0, spec)
		s.Sample(0, 50)
		for i, v := range c.later {
			s.Sample(int64(i+1), v)
		}
		if c.probed {
			s.Obey(&wire.Command{Probe: true, From: 3, Through: 3, Terms: centred})
		}
		r := s.Obey(&wire.Command{Probe: true, From: 1, Through: 1, Past: true, Terms: centred})
		if r.Sample != c.sample || r.Values[len(r.Values)-1] != c.later[c.sample-1] || r.Promise.Live() != c.promised || r.Sample+r.HeldFor != 3 {
			t.Errorf("%s: got %+v", name, r)
		}
		if c.sample == 1 && !slices.Equal(r.Values, []float64{50, 55}) {
			t.Errorf("%s: got the values %v", name, r.Values)
		}
	}
}

func TestPushWaitsForTheNextStillsSample(t *testing.T) {
	s, terms := New(0, spec), centred
	terms.Beat = wire.StillBeat(time.Second, 4500*time.Millisecond, 100*time.Millisecond)
	s.Sample(0, 50)
	s.Obey(&wire.Command{Probe: true, Terms: terms})
	for k, v := range []float64{55, 60, 60, 60, 60} {
		signal, r := s.Sample(int64(k+1), v)
		if pushed := r != nil; pushed != (k+1 == 4) || k < 3 && signal.Promise != 0 {
			t.Errorf("sample %d gave %+v and %+v", k+1, signal, r)
		}
	}
}
