package gateway

import (
	"cmp"
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

const (
	// needMemory is how many samples the use of vouches is averaged over.
	needMemory = 8
	// A vouch that is asked for costs twice one that comes unasked, so a standing order pays if about half are used.
	breakEven = 0.4
	// usualDeadline is assumed until some question has needed a station's vouches.
	usualDeadline = 150 * time.Millisecond
)

// vouchNeed is how often questions, on any server, have lately depended on a bank's vouches.
type vouchNeed struct {
	// use[i] is the share of recent samples in which a vouch at least every i+1 samples was wanted.
	use [evidence.MaxStride]float32
	// tightest is the least stride that was wanted in sample, or zero if none has ever been.
	sample    int64
	tightest  int32
	at        clock.Time
	deadlines deadlines
}

// Need notes that a question has depended on a bank's vouches.
func (g *Gateway) Need(now clock.Time, wanted evidence.Need) {
	n := &g.needs[wanted.Bank]
	n.deadlines.note(now, wanted.Deadline)
	if n.tightest == 0 || wanted.Sample != n.sample {
		if n.tightest != 0 && wanted.Sample < n.sample && wanted.Sample > n.sample-needMemory {
			return // a round about an earlier instant
		}
		fade := fading(wanted.Sample - n.sample)
		for i := range n.use {
			n.use[i] *= fade
		}
		n.sample, n.tightest, n.at = wanted.Sample, evidence.MaxStride+1, now
	}
	for ; n.tightest > wanted.Stride; n.tightest-- {
		n.use[n.tightest-2] += 1.0 / needMemory
	}
}

func fading(samples int64) float32 {
	if samples < 0 {
		return 0
	}
	return float32(math.Pow(1-1.0/needMemory, float64(samples)))
}

// stride is how many samples apart unasked vouches should be, or zero if they would not pay.
func (n *vouchNeed) stride(now clock.Time, period time.Duration) int {
	fade := fading(int64(now.Sub(n.at) / period))
	for i, use := range n.use {
		if use*fade >= breakEven {
			return i + 1
		}
	}
	return 0
}

// renewLease puts the standing order for vouches on an order that is going out anyway.
func (g *Gateway) renewLease(now clock.Time, station int32, order *wire.Order) {
	s := &g.store.Stations[station]
	var every, deadline time.Duration
	for b := s.FirstBank; b < s.EndBank; b++ {
		n, period := &g.needs[b], g.store.Banks[b].Period
		if bankEvery := time.Duration(n.stride(now, period)) * period; bankEvery > 0 && (every == 0 || bankEvery < every) {
			every = bankEvery
		}
		if needed := n.deadlines.shortest(now); needed > 0 && (deadline == 0 || needed < deadline) {
			deadline = needed
		}
	}
	lease := evidence.Lease{Station: station, Every: every, Patience: evidence.PatienceFor(cmp.Or(deadline, usualDeadline))}
	order.VouchEvery, order.VouchFor, order.Patience = lease.Every, lease.Lasts(), lease.Patience
	g.store.NoteLease(now, lease)
	g.requests.Leases = append(g.requests.Leases, lease)
}
