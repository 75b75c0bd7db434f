package sim

import (
	"slices"
	"time"

	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/model/wire"
)

// ackLog follows one station's reports from the frame that carries them to its acknowledgement.
type ackLog struct {
	generation, incarnation uint64
	lastFrame               uint64
	waiting                 []ackLogEntry
}

type ackLogEntry struct {
	frame  uint64
	report record.Report
}

func (l *ackLog) sent(now time.Duration, generation uint64, f *wire.Frame, devices []device) {
	if generation == l.generation && f.Seq <= l.lastFrame {
		return // It is being sent again, and counts from the first time.
	}
	if l.lastFrame = f.Seq; f.Snapshot {
		// The server starts again from here, so later acknowledgements say nothing of earlier frames.
		l.generation, l.incarnation, l.waiting = generation, f.Incarnation, l.waiting[:0]
	}
	add := func(sensor uint16, seq uint32, sample int64) {
		if d := &devices[sensor]; d.series != nil && seq > 0 {
			l.waiting = append(l.waiting, ackLogEntry{f.Seq, record.Report{
				Sensor: d.id, Incarnation: l.incarnation, Seq: seq, Sample: sample, Sent: now,
			}})
		}
	}
	for i := range f.Reports {
		add(f.Reports[i].Sensor, f.Reports[i].Seq, f.Reports[i].Sample)
	}
	for _, p := range f.Promises {
		if f.Snapshot && p.Promise.Number != 0 {
			add(p.Sensor, p.Seq, p.Promise.Start)
		}
	}
}

func (l *ackLog) acknowledged(now time.Duration, generation, ack uint64, note func(record.Report)) {
	if generation != l.generation {
		return
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(e ackLogEntry) bool {
		if e.frame > ack {
			return false
		}
		e.report.Acked = now
		note(e.report)
		return true
	})
}
