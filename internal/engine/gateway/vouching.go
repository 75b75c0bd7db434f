package gateway

import (
	"cmp"
	"math"
	"time"

	"halden.example/bracket/internal/base/prefetch"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// needMemory is how many samples the cost of vouches is averaged over.
	needMemory = 8
	fade       = 1 - 1.0/needMemory
	// askCost is what asking adds to the cost of a vouch.
	askCost = 1
	// usualDeadline is assumed until some question has needed a station's vouches.
	usualDeadline = 150 * time.Millisecond
)

// vouchNeed is what questions, on any server, have lately wanted of a sample group's vouches.
type vouchNeed struct {
	// trials[n] is what those needs would have cost with a standing order for every nth sample, or for n = 0 with none.
	trials [evidence.MaxStride + 1]trial
	// samples is how many the trials have taken in, faded as their counts are.
	samples float32
	// The trials have yet to take in this sample, which was first wanted at the given time.
	// tightest is the least stride that was wanted in it, or zero if none has ever been.
	sample    int64
	at        clock.Time
	tightest  int8
	deadlines deadlines
	// Unless phase is zero, stills are wanted until stillsUntil.
	phase       time.Duration
	stillsUntil clock.Time
}

// trial counts the vouches that would have had to be asked for beside one standing order, with the older ones fading.
type trial struct {
	asked float32
	// Unless due is zero, a vouch is wanted within that many samples.
	due int8
}

// Need notes that a question has depended on a sample group's vouches.
func (g *Gateway) Need(now clock.Time, wanted evidence.Need) {
	n := &g.needs[wanted.SampleGroup]
	if n.deadlines.note(now, wanted.Deadline); wanted.Phase != 0 {
		n.phase, n.stillsUntil = wanted.Phase, now.Add(stills.Every*3/2)
		return
	}
	// A sample from long ago means that the station has numbered its samples anew.
	if passed := wanted.Sample - n.sample; n.tightest == 0 || passed > 0 || passed < -needMemory {
		n.pass(passed)
		n.sample, n.at, n.tightest = wanted.Sample, now, int8(wanted.Stride)
	} else if passed == 0 {
		n.tightest = min(n.tightest, int8(wanted.Stride))
	}
}

// PrefetchNeed asks memory for what Need will change.
func (g *Gateway) PrefetchNeed(sampleGroup int32) { prefetch.Of(&g.needs[sampleGroup]) }

// pass takes in the noted sample, and the later ones in which nothing was wanted, up to the given number in all.
func (n *vouchNeed) pass(samples int64) {
	if samples < 0 || samples > 4*needMemory {
		n.trials, n.samples = [len(n.trials)]trial{}, 1
		return
	}
	for i, stride := int64(0), n.tightest; i < samples; i, stride = i+1, 0 {
		n.samples = n.samples*fade + 1
		for every := range n.trials {
			n.trials[every].take(every > 0 && (n.sample+i)%int64(every) == 0, stride)
		}
	}
}

func (t *trial) take(unasked bool, stride int8) {
	if stride > 0 && (t.due == 0 || stride < t.due) {
		t.due = stride
	}
	switch t.asked *= fade; {
	case unasked:
		t.due = 0
	case t.due == 1:
		t.asked, t.due = t.asked+1, 0
	case t.due > 1:
		t.due--
	}
}

// stride is how many samples apart unasked vouches of this price should be, or zero if they would not pay.
func (n *vouchNeed) stride(now clock.Time, period time.Duration, price float32) (best int) {
	if n.tightest == 0 {
		return 0
	}
	past := vouchNeed{trials: n.trials, samples: n.samples, sample: n.sample, tightest: n.tightest}
	past.pass(max(1, int64(now.Sub(n.at)/period)))
	least := float32(math.Inf(1))
	for every, t := range past.trials {
		cost := (price + askCost) * t.asked
		if every > 0 {
			cost += price * past.samples / float32(every)
		}
		if cost < least {
			best, least = every, cost
		}
	}
	return best
}

// renewLease puts the standing order for vouches on an order that is going out anyway. A last call keeps its own patience.
func (g *Gateway) renewLease(now clock.Time, station int32, order *wire.Order) {
	s := g.store.Station(station)
	var every, phase, deadline time.Duration
	for b := s.FirstSampleGroup; b < s.EndSampleGroup; b++ {
		n, period := &g.needs[b], g.store.SampleGroup(b).Period
		if sampleGroupEvery := time.Duration(n.stride(now, period, float32(s.Cheapest))) * period; sampleGroupEvery > 0 && (every == 0 || sampleGroupEvery < every) {
			every = sampleGroupEvery
		}
		if needed := n.deadlines.shortest(now); needed > 0 && (deadline == 0 || needed < deadline) {
			deadline = needed
		}
		if n.phase != 0 && now < n.stillsUntil {
			phase = n.phase
		}
	}
	if every != 0 {
		phase = 0
	} else if phase != 0 {
		every = stills.Every
	}
	lease := evidence.Lease{Station: station, Every: every, Phase: phase, Patience: cmp.Or(order.Patience, prospect.PatienceFor(cmp.Or(deadline, usualDeadline)))}
	order.VouchEvery, order.VouchPhase, order.VouchFor, order.Patience = lease.Every, lease.Phase, lease.Lasts(), lease.Patience
	order.Spared = g.spared(now, lease)
	g.store.NoteLease(now, lease)
	g.requests.Leases = append(g.requests.Leases, lease)
}

// spared is a station's sensors that are too slow for its vouches, and whose follow-ups no question would miss.
// A round that needs one after all asks for it once its signal is overdue.
func (g *Gateway) spared(now clock.Time, lease evidence.Lease) (sensors []uint16) {
	s, first := g.store.Station(lease.Station), g.store.Inventory.Stations[lease.Station].First
	for b := s.FirstSampleGroup; b < s.EndSampleGroup && lease.Every > 0 && lease.Phase == 0; b++ {
		group := g.store.SampleGroup(b)
		if !wire.TooSlowToAwait(group.SlowestLag, lease.Patience) || group.Kind != wire.Periodic || group.Timed() {
			continue
		}
		for sensor := group.First; sensor < group.End; sensor++ {
			if lag := g.store.Sensor(sensor).Lag; wire.TooSlowToAwait(lag, lease.Patience) && !g.policy.Misses(now, sensor, max(lease.Every, lag)) {
				sensors = append(sensors, uint16(sensor-first))
			}
		}
	}
	return sensors
}
