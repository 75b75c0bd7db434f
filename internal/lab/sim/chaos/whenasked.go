package chaos

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

type askedRead struct {
	sim.AskedRead
	// answered is a true time.
	answered time.Duration
}

func (p *process) answered(station string, spec wire.Spec, read sim.AskedRead) {
	if p.reads == nil {
		p.reads = map[wiring][]askedRead{}
	}
	at := wiring{station, spec}
	if gap := read.Requested.Sub(read.Previous); gap < spec.Period {
		p.world.breachf("too soon: %s had two requests %v apart, with a period of %v", spec.ID, gap, spec.Period)
	}
	p.reads[at] = append(p.reads[at], askedRead{read, p.world.Now()})
}

// readsOf gives those of a when-asked sensor, in the order of their answers.
func (w *World) readsOf(row *inventory.Sensor) (reads []askedRead) {
	for _, p := range w.processes {
		reads = append(reads, p.reads[wiring{row.Station, row.Spec()}]...)
	}
	slices.SortFunc(reads, func(a, b askedRead) int { return cmp.Compare(a.answered, b.answered) })
	return reads
}

// acksAsRead gives each acknowledged report of a when-asked sensor the number of its read in asRead, in place of the time of its request.
func (w *World) acksAsRead() []check.Ack {
	acks, reads := slices.Clone(w.Acks), map[int32][]askedRead{}
	for i, a := range acks {
		row := &w.Inventory.List()[a.Sensor]
		if row.Read != inventory.WhenAsked {
			continue
		}
		if reads[a.Sensor] == nil {
			reads[a.Sensor] = w.readsOf(row)
		}
		acks[i].Sample = 1 + int64(slices.IndexFunc(reads[a.Sensor], func(r askedRead) bool { return r.Requested.Sample(wire.LiveSample) == a.Sample }))
	}
	return acks
}

// asRead is the truth of a when-asked sensor. Nothing stands before its first read.
func (w *World) asRead(row *inventory.Sensor) workload.Series {
	device := w.deviceOf(row)
	s := workload.Series{Values: []float64{row.Limits.Lo}, Times: []time.Duration{0}, Lapses: []time.Duration{-forever}}
	for _, read := range w.readsOf(row) {
		s.Values, s.Times = append(s.Values, device.At(read.Sample)), append(s.Times, read.answered)
		s.Lapses = append(s.Lapses, w.whenRead(row, read.Requested.Add(row.Period)))
	}
	return s
}

// suitsWhenAsked is true of a period that holds a round trip, and that an exam can wait out, since a healed site must answer.
func suitsWhenAsked(s *inventory.Sensor) bool {
	return s.Period >= 500*time.Millisecond && s.Period <= time.Second
}

// readWhenAsked has some or all of the sensors read so.
func (site *Site) readWhenAsked(seed uint64) error {
	d := dice{rand.New(rand.NewPCG(seed, WhenAskedSeeds))}
	v, share := site.Inventory, oneOf(d, 0.2, 0.6, 1)
	sensors, labels := slices.Clone(v.List()), map[string][]string{}
	for i := range sensors {
		if s := &sensors[i]; d.Float64() < share && suitsWhenAsked(s) {
			s.Read, s.Latency = inventory.WhenAsked, min(s.Latency, 100*time.Millisecond)
		}
		for _, name := range v.LabelNames() {
			labels[name] = append(labels[name], v.Label(int32(i), name))
		}
	}
	next, err := inventory.New(sensors, labels)
	if err != nil {
		return err
	}
	truth, readings := slices.Clone(site.Truth), slices.Clone(site.Readings)
	for i := range sensors {
		index, _ := next.Find(sensors[i].ID)
		site.Truth[index], site.Readings[index] = truth[i], readings[i]
	}
	site.Inventory = next
	return nil
}
