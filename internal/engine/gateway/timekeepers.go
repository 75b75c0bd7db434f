package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A server whose clock has stood still takes old samples for current ones, and a lone server has no peer to tell it so.
// So it sends no reply until a field process has told its own time, in answer to a message that left after the query came.
// It asks the quickest, while the round gathers its evidence. Any sensor that is prompt is at least as far away.
//
// A process on the server's own machine stands still with it. So it is asked only while no other is known.

const (
	// Requests for the time are leastAskGap apart, or one part in asksInFlight of the round trip. Queries share them.
	leastAskGap, asksInFlight = 10 * time.Millisecond, 8
	// A keeper that is giveUpAfter late is no longer waited for.
	giveUpAfter = 400 * time.Millisecond
	// longestRun is longer than any clock has run, and keeps sums of readings from overflowing.
	longestRun = clock.Never / 4
)

// timekeepers is the field processes as witnesses of a lone server's clock.
type timekeepers struct {
	*clock.Witnesses
	alone bool
	// remote says that the keepers are on other machines. Otherwise all are on this one.
	remote  bool
	keepers []*keeper
	byKey   map[uint64]*keeper
	// askedAt is when the last request left, for asked keepers at once. That is zero if one has answered since.
	askedAt clock.Time
	asked   int
	waited  bool
	lost    time.Duration
}

type keeper struct {
	clock.Witness
	process uint64
	heardAt clock.Time
	trip    time.Duration
	// owed is when each request left that it has yet to answer, oldest first.
	owed []clock.Time
}

// lateBy is negative unless a request has gone unanswered for longer than it should take.
func (k *keeper) lateBy(now clock.Time) time.Duration {
	if len(k.owed) == 0 {
		return -1
	}
	return now.Sub(k.owed[0]) - k.trip*5/4 - leastAskGap
}

// askedSince reports whether it owes the answer to a request that left then or later.
func (k *keeper) askedSince(t clock.Time) bool { return len(k.owed) > 0 && k.owed[len(k.owed)-1] >= t }

func newTimekeepers(witnesses *clock.Witnesses, alone bool) timekeepers {
	return timekeepers{Witnesses: witnesses, alone: alone, byKey: map[uint64]*keeper{}, askedAt: -clock.Never}
}

// SetAlone says whether the cluster has no other server. Until it is called, that is assumed.
func (g *Gateway) SetAlone(alone bool) {
	if alone != g.time.alone {
		g.time = newTimekeepers(g.time.Witnesses, alone)
	}
}

// compareClocks takes the reading in a process's message.
func (g *Gateway) compareClocks(now, arrived clock.Time, l *link, up *wire.Up) {
	reading, told := tripOf(up, arrived)
	if told {
		g.readings.keep(l, reading)
		g.neighbour.hear(l, reading)
	}
	if l.local {
		g.local[up.Process] = true
	}
	t := &g.time
	if t.alone && g.follower {
		t.Occupy()
		return
	}
	if !t.alone || l.local && t.remote || !told {
		return
	}
	if !l.local && !t.remote {
		*t = newTimekeepers(t.Witnesses, true)
		t.remote = true
	}
	trip, k := max(0, arrived.Sub(clock.After(up.Echo, up.Held))), t.byKey[up.Process]
	if k == nil {
		if !slices.ContainsFunc(t.keepers, func(k *keeper) bool { return now.Sub(k.heardAt) < wire.IdlePing+time.Second && g.canTell(now, k) }) {
			t.GiveUp() // That costs nothing before the newcomer's snapshots, and a round trip at the next query.
		}
		k = &keeper{Witness: clock.Witness{Steady: true}, process: up.Process, trip: trip}
		t.byKey[up.Process], t.keepers = k, append(t.keepers, k)
	}
	asked := len(k.owed) > 0 && up.Echo >= k.owed[0]
	t.Hear(&k.Witness, reading, asked)
	if k.heardAt, k.trip = arrived, evidence.UsualTrip(k.trip, trip); asked {
		t.asked, k.owed = 0, slices.DeleteFunc(k.owed, func(left clock.Time) bool { return left <= up.Echo })
	}
}

// NeedsNoCheck reports whether a station's clock is this server's own, while the witnesses are elsewhere.
func (g *Gateway) NeedsNoCheck(station int32) bool {
	p := g.store.Station(station).Process
	return g.RemoteWitness() && p != nil && g.local[p.Key]
}

// ClockLost takes a stop that a witness has proved.
func (g *Gateway) ClockLost(d time.Duration) { g.time.lost += d }

// tellLostTime is for a process that stands still with this server, and so could not otherwise tell a stop from its sensors' jumps.
func (g *Gateway) tellLostTime(l *link, d *wire.Down) {
	if l.local && g.time.alone && g.RemoteWitness() {
		d.SharesClock, d.Lost = true, g.time.lost
	}
}

// CheckClock sees to it that a lone server's witnesses will have checked its clock by a time. If no process can tell, it assumes the worst.
func (g *Gateway) CheckClock(now, wanted clock.Time) {
	t := &g.time
	if !t.alone || g.follower || t.Vacant() || t.Checked(now).At >= wanted {
		return
	}
	// A request that leaves too soon for the latest query waits for the next tick, but only once.
	early := wire.AsSent(now) < wanted && !t.waited
	if t.waited = early; !early && now.Sub(t.askedAt) >= leastAskGap && !g.askTheTime(now, wanted) {
		t.asked = 0
		t.GiveUp()
	}
}

func (g *Gateway) canTell(now clock.Time, k *keeper) bool {
	return g.byProcess[k.process] != nil && g.time.CanTell(now, &k.Witness)
}

// askTheTime reports whether any keeper may yet answer. Each time that those asked are late, it asks twice as many others.
func (g *Gateway) askTheTime(now, wanted clock.Time) (hope bool) {
	t := &g.time
	var punctual, late []*keeper
	for _, k := range t.keepers {
		switch {
		case !g.canTell(now, k) || k.lateBy(now) > giveUpAfter+k.trip:
		case k.lateBy(now) >= 0:
			late = append(late, k)
		default:
			punctual = append(punctual, k)
		}
	}
	chosen := punctual
	if len(punctual) == 0 {
		chosen = slices.DeleteFunc(slices.Clone(late), func(k *keeper) bool { return k.askedSince(now.Add(-k.trip - evidence.Slack)) })
	}
	slices.SortStableFunc(chosen, func(a, b *keeper) int { return cmp.Compare(a.trip, b.trip) })
	if len(punctual) > 0 && chosen[0].askedSince(min(wanted, now.Add(-chosen[0].trip/asksInFlight))) {
		return true
	}
	if t.asked == 0 || len(chosen) > 0 && len(chosen[0].owed) == 0 && len(late) >= t.asked {
		t.asked = max(1, 2*t.asked)
	}
	for _, k := range chosen[:min(len(chosen), t.asked)] {
		g.askClock(now, g.byProcess[k.process])
		t.askedAt, k.owed = now, append(k.owed, wire.AsSent(now))
	}
	return len(punctual)+len(late) > 0
}

// forgetKeepers drops the processes that are silent and have no station.
func (g *Gateway) forgetKeepers(now clock.Time) {
	g.time.keepers = slices.DeleteFunc(g.time.keepers, func(k *keeper) bool {
		gone := now.Sub(k.heardAt) > evidence.Overdue && g.store.StationsOf(k.process) == 0
		if gone {
			delete(g.time.byKey, k.process)
		}
		return gone
	})
	g.time.remote = g.time.remote && len(g.time.keepers) > 0
	maps.DeleteFunc(g.local, func(process uint64, _ bool) bool {
		return g.byProcess[process] == nil && g.store.StationsOf(process) == 0
	})
}
