package devicetest

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// Patience is long enough for any live device on a busy machine.
const Patience = 20 * time.Second

// Site is the readers of some sensors, by default with a period of 1 s.
type Site struct {
	tb      testing.TB
	sensors int
	Readers []*line.Reader
}

func Open(tb testing.TB, n *line.Network, sources ...string) *Site {
	tb.Helper()
	return OpenLike(tb, n, wire.Spec{Period: time.Second}, sources...)
}

func OpenLike(tb testing.TB, n *line.Network, spec wire.Spec, sources ...string) *Site {
	tb.Helper()
	specs := slices.Repeat([]wire.Spec{spec}, len(sources))
	for i, s := range sources {
		specs[i].Source = s
	}
	s := &Site{tb: tb, sensors: len(specs)}
	for _, request := range source.Group(specs) {
		s.Readers = append(s.Readers, n.Open(request))
	}
	tb.Cleanup(s.Close)
	return s
}

func (s *Site) Close() {
	for _, r := range s.Readers {
		r.Close()
	}
	s.Readers = nil
}

// Read makes each request in turn, and returns the readings in the order of the sources.
func (s *Site) Read() []line.Reading {
	readings := make([]line.Reading, s.sensors)
	for _, r := range s.Readers {
		for i, reading := range r.Read(s.tb.Context()).Readings {
			readings[r.Request.Sensors[i]] = reading
		}
	}
	return readings
}

// Expect takes for each reading either its value, or a part of the cause of its being unknown.
func Expect(t *testing.T, got []line.Reading, want ...any) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d readings, want %d", len(got), len(want))
	}
	for i, r := range got {
		matches := r.Err == nil && r.Value == want[i]
		if cause, ok := want[i].(string); ok {
			matches = math.IsNaN(r.Value) && r.Err != nil && strings.Contains(r.Err.Error(), cause)
		}
		if !matches {
			t.Errorf("reading %d is %v, %v; want %v", i, r.Value, r.Err, want[i])
		}
	}
}

// Eventually reads until the device gives a value, as it must soon after it comes back.
func Eventually(t *testing.T, d *Site) []line.Reading {
	t.Helper()
	for start := time.Now(); time.Since(start) < Patience; time.Sleep(20 * time.Millisecond) {
		if readings := d.Read(); readings[0].Err == nil {
			return readings
		}
	}
	t.Fatal("the device was never read")
	return nil
}
