package station

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// LastRead is what a later start needs in order to see that a sensor has jumped meanwhile. The servers may have restarted too.
type LastRead struct {
	// Sensor stands for its id, source, max_rate and period. It is stored.
	Sensor uint64
	// The sensor was within Truth at some time since Since, which is on the sampling clock.
	Truth interval.Interval
	Since clock.Time
}

// Fingerprint gives the Sensor of a LastRead.
func Fingerprint(key breach.Key, declared breach.Rate) uint64 {
	var rate [16]byte
	binary.LittleEndian.PutUint64(rate[:], math.Float64bits(declared.MaxRate))
	binary.LittleEndian.PutUint64(rate[8:], uint64(declared.Period))
	return xxhash.Sum64String(key.ID) ^ bits.RotateLeft64(xxhash.Sum64String(key.Source), 1) ^ xxhash.Sum64(rate[:])
}

// LastReads has one for each sensor with a max_rate that this host has read.
func (h *Host) LastReads(now clock.Time) []LastRead {
	all := make([]LastRead, 0, len(h.trails.byKey))
	for _, t := range h.trails.byKey {
		if t.begun && !t.recalled {
			since := clock.StartOf(t.last.sampleIn(wire.LiveSample), wire.LiveSample)
			all = append(all, LastRead{t.sensor, t.last.truth, since.Add(-h.stoodSince(now, t.last.asked))})
		}
	}
	return all
}

// begin starts from an earlier start's last read, if there is one.
func (all trails) begin(r *rate) *trail {
	t := newTrail(r.declared)
	if all.earlier != nil {
		if was, found := all.earlier(Fingerprint(r.of, r.declared)); found {
			t.last = read{truth: was.Truth, sample: was.Since.Sample(wire.LiveSample), length: wire.LiveSample, asked: was.Since}
			t.floor, t.ceiling, t.begun, t.recalled = t.last, t.last, true, true
		}
	}
	return t
}
