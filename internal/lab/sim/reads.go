package sim

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Read is when a station reads one sample of a device itself, counted from the start of that sample's period.
type Read struct {
	Asked, Taken, Answered time.Duration
	// Skipped says that the line was still busy with an earlier read. Taken is then when the next was.
	Skipped bool
	// Age is how old the device says that its value was.
	Age time.Duration
	// Retaken is when a linked device took the same sample again, as it does in each new session.
	Retaken []time.Duration
}

// Reads is the reads of a device, by sample. All others take no time.
type Reads []Read

// At returns the read of sample k.
func (r Reads) At(k int64) Read {
	if k < 0 || k >= int64(len(r)) {
		return Read{}
	}
	return r[k]
}

// LastTurn implements station.Driver.
func (f driver) LastTurn(station int, sensor uint16) clock.Time {
	d, now := &f.sites[station].devices[sensor], f.Sampling(station, f.now)
	for k := now.Sample(d.period); ; k-- {
		if asked := clock.StartOf(k, d.period).Add(d.reads.At(k).Asked); asked <= now && !d.reads.At(k).Skipped {
			return asked
		}
	}
}

// beginRead has sample k of a device come when its read ends, or at once if that is past.
func (f *Field) beginRead(station int, sensor uint16, k int64) {
	s := &f.sites[station]
	d := &s.devices[sensor]
	if read := d.reads.At(k); !read.Skipped {
		f.wheel.Add(max(f.now, clock.StartOf(k, d.period).Add(s.phase+read.Answered)),
			event{kind: readEnds, station: int32(station), sensor: sensor, enrolment: s.enrolment, sample: k})
	}
}

// endRead does what the driver of real devices does. Nothing between a station and its own code is late or lost.
func (f *Field) endRead(station int, sensor uint16, k int64) {
	d := &f.sites[station].devices[sensor]
	if k <= d.taken {
		return
	}
	d.taken = k
	f.bare.Reading(f.now, station, sensor, k, clock.StartOf(k, d.period).Add(d.reads.At(k).Asked), d.reads.At(k).Age, d.valueOf(k))
	if signal, push := d.sensor.Sample(k, d.valueOf(k)); push != nil {
		f.meter.report(station, sensor, true)
		f.bare.Report(f.now, station, push)
	} else {
		f.bare.Signal(f.now, station, sensor, signal)
	}
}
