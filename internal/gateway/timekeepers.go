package gateway

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

// A server whose clock has stood still takes old samples for current ones, and a lone server has no peer to tell it so.
// So it sends no reply until a field process has told its own time, in answer to a message that left after the query came.
// It asks the quickest, while the round gathers its evidence. Any sensor that is prompt is at least as far away.

const (
	// Requests for the time are leastAskGap apart, or one part in asksInFlight of the round trip. Queries share them.
	leastAskGap, asksInFlight = 10 * time.Millisecond, 8
	// A keeper that is giveUpAfter late is no longer waited for.
	giveUpAfter = 400 * time.Millisecond
	// A new keeper cannot show a loss from before it was first heard. So it is relied on only once an older one shows none.
	// If they show one for doubtFor, and in mostDoubts messages, all start afresh.
	doubtFor, mostDoubts = time.Second, 3
	// A link that has slowed seems to show a loss for minutes, which adds to the doubt about links that have not.
	// So all start afresh once a witness has shown over muchHidden for slowedFor, beside one of those.
	muchHidden, slowedFor = 100 * time.Millisecond, 5 * time.Second
	// longestRun is longer than any clock has run, and keeps sums of readings from overflowing.
	longestRun = clock.Never / 4
)

// timekeepers is the field processes as witnesses of a lone server's clock.
type timekeepers struct {
	alone   bool
	keepers []*keeper
	byKey   map[uint64]*keeper
	// unrelated says that no station's clock is related to this server's, so that no loss of time could mislead it.
	unrelated bool
	// Any loss before covered has been found. A keeper that was first heard later cannot tell of all that may matter.
	// lostAt is when the last was.
	covered, lostAt clock.Time
	checked         evidence.Instant
	// doubts counts the messages in a row that have kept a new keeper waiting. The first came at doubtedAt.
	doubts    int
	doubtedAt clock.Time
	// askedAt is when the last request left, for asked keepers at once. That is zero if one has answered since.
	askedAt clock.Time
	asked   int
	waited  bool
}

type keeper struct {
	process        uint64
	clock          clock.Relation
	since, heardAt clock.Time
	trip           time.Duration
	// slowedAt is since when all its messages have shown over muchHidden, or Never.
	slowedAt clock.Time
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

// SetAlone says whether the cluster has no other server.
func (g *Gateway) SetAlone(alone bool) {
	if alone != g.time.alone {
		g.time = timekeepers{
			alone: alone, byKey: map[uint64]*keeper{}, unrelated: len(g.store.Processes)+len(g.arrivals) == 0,
			covered: -clock.Never, lostAt: -clock.Never, checked: evidence.Instant{At: -clock.Never}, askedAt: -clock.Never,
		}
	}
}

// ClockChecked is the latest time by which any loss of time has been allowed for, apart from the most that may be hidden.
// It is Never among other servers, whose barriers see to that.
func (g *Gateway) ClockChecked() evidence.Instant {
	if !g.time.alone {
		return evidence.Instant{At: clock.Never}
	}
	return g.time.checked
}

// compareClocks takes the reading in a process's message. A clock can stand still but never leaps, so this server's is at fault if it has fallen behind.
func (g *Gateway) compareClocks(now, arrived clock.Time, up *wire.Up) {
	t := &g.time
	if !t.alone || up.Echo == 0 || up.Echo < t.lostAt || up.Clock < -longestRun || up.Clock > longestRun {
		return
	}
	earliest, k := clock.After(up.Echo, up.Held).Add(-wire.Tick), t.byKey[up.Process]
	trip := max(0, arrived.Sub(earliest))
	if k == nil && !t.unrelated && !slices.ContainsFunc(t.keepers, func(k *keeper) bool { return g.canTell(k) && now.Sub(k.heardAt) < wire.IdlePing+time.Second }) {
		g.assumeTheWorst(now) // That costs nothing before the newcomer's snapshots, and a round trip at the next query.
		return
	} else if k == nil {
		k = &keeper{process: up.Process, since: arrived, heardAt: arrived, trip: trip, slowedAt: clock.Never}
		t.byKey[up.Process], t.keepers = k, append(t.keepers, k)
	}
	if t.unrelated {
		t.unrelated, t.covered = false, k.since
	}
	// What the reading has gained on the upper bound is taken for a loss, although it is mostly a slower way down.
	_, ceiling := k.clock.Theirs(k.heardAt)
	hidden := up.Clock.Sub(ceiling) - clock.Soonest(k.heardAt, earliest)
	if !k.clock.Known() {
		hidden = 0
	}
	if gained, most := k.clock.Observe(earliest, arrived, up.Clock); gained > 0 {
		hidden = 0
		for _, other := range t.keepers {
			if other.owed = nil; other != k {
				other.clock.Widen(most)
			}
		}
		t.lostAt = now
		g.out.LostTime(most)
	}
	k.heardAt, k.trip = arrived, evidence.UsualTrip(k.trip, trip)
	if k.slowedAt = min(k.slowedAt, now); hidden <= muchHidden {
		k.slowedAt = clock.Never
	}
	if k.since > t.covered {
		return
	}
	if !t.cover(now, up.Echo, hidden) {
		g.assumeTheWorst(now)
		return
	}
	if len(k.owed) == 0 || up.Echo < k.owed[0] {
		return
	}
	if k.slowedAt < now.Add(-slowedFor) && slices.ContainsFunc(t.keepers, func(other *keeper) bool { return other.slowedAt == clock.Never && other.heardAt > k.slowedAt }) {
		g.assumeTheWorst(now)
		return
	}
	if t.asked = 0; up.Echo > t.checked.At {
		t.checked = evidence.Instant{At: up.Echo, Hidden: max(0, hidden)}
	}
	k.owed = slices.DeleteFunc(k.owed, func(left clock.Time) bool { return left <= up.Echo })
}

// cover takes a keeper's word that no more than hidden was lost by a time. It reports false once a new keeper has waited too long.
func (t *timekeepers) cover(now, through clock.Time, hidden time.Duration) bool {
	if through <= t.covered {
		return true
	}
	if hidden <= evidence.UsualJitter || !slices.ContainsFunc(t.keepers, func(k *keeper) bool { return t.covered < k.since && k.since <= through }) {
		t.covered, t.doubts = through, 0
		return true
	}
	if t.doubts++; t.doubts == 1 {
		t.doubtedAt = now
	}
	return t.doubts < mostDoubts || now.Sub(t.doubtedAt) < doubtFor
}

// CheckClock sees to it that ClockChecked will reach a time. If no process can tell, it assumes the worst.
func (g *Gateway) CheckClock(now, wanted clock.Time) {
	t := &g.time
	if !t.alone || t.checked.At >= wanted {
		return
	}
	// A request that leaves too soon for the latest query waits for the next tick, but only once.
	early := wire.AsSent(now) < wanted && !t.waited
	if t.waited = early; !early && !t.unrelated && now.Sub(t.askedAt) >= leastAskGap && !g.askTheTime(now, wanted) {
		g.assumeTheWorst(now)
	}
	if t.unrelated {
		t.checked = evidence.Instant{At: now}
	}
}

func (g *Gateway) assumeTheWorst(now clock.Time) {
	t := &g.time
	clear(t.byKey)
	t.keepers, t.unrelated, t.lostAt, t.asked, t.doubts = nil, true, now, 0, 0
	g.out.LostTime(evidence.AnyLoss)
}

func (g *Gateway) canTell(k *keeper) bool {
	return k.since <= g.time.covered && g.byProcess[k.process] != nil
}

// askTheTime reports whether any keeper may yet answer. Each time that those asked are late, it asks twice as many others.
func (g *Gateway) askTheTime(now, wanted clock.Time) (hope bool) {
	t := &g.time
	var punctual, late []*keeper
	for _, k := range t.keepers {
		switch {
		case !g.canTell(k) || k.lateBy(now) > giveUpAfter+k.trip:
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
		ask := g.status(now)
		ask.AskClock = true
		g.send(now, g.byProcess[k.process], ask)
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
}
