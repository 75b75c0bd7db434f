package planner

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
)

// If looking back does not meet a query whose age stills serve, it next has a round at the latest still.
// That ends with an answer, or else sends the query on to a fresh round as soon as it can tell that none will come.

// SetStill gives the latest.
func (p *Planner) SetStill(at clock.Time) { p.still = at }

func (p *Planner) plightIn(now clock.Time, l *lane) stills.Plight {
	return stills.Plight{Still: p.still, Periodic: l.Question.Periodic, AskedFresh: p.freshFor(now, l) > 0}
}

// freshFor is how much longer much of a lane is left to fresh queries, or zero if it is not.
func (p *Planner) freshFor(now clock.Time, l *lane) (longest time.Duration) {
	const looks = 32
	fresh, beside, all := 0, 0, 0
	for _, set := range l.layouts {
		for i := 0; i < len(set.parts); i, all = i+1+l.parts/looks, all+1 {
			own, others := p.store.SampleGroup(set.parts[i].sampleGroup).FreshFor(now)
			if longest = max(longest, own, others); own > 0 {
				fresh++
			} else if others > 0 {
				beside++
			}
		}
	}
	if !stills.MuchOf(fresh, beside, all) {
		return 0
	}
	return longest
}

// slowedIn is as in stills.Attempt.
func (p *Planner) slowedIn(l *lane) (slowed time.Duration) {
	for _, set := range l.layouts {
		for i := range set.parts {
			p.spend(1)
			part := &set.parts[i]
			if p.store.SampleGroup(part.sampleGroup).SlowestLag <= l.slowest {
				continue
			}
			for _, sensor := range set.members[part.first:part.end] {
				if lag := p.store.Sensor(sensor).Lag; lag > l.slowest {
					slowed = max(slowed, prospect.BatchTime(2*lag))
				}
			}
		}
	}
	return slowed
}

// atStill is false for a coordinator's round, which is given its instant and makes no replies.
func (r *round) atStill() bool { return r.lane.use == evidence.AtStill && r.dealt == nil }

// beginAged comes before a round's first read.
func (p *Planner) beginAged(now clock.Time, r *round) {
	freshest := slices.MinFunc(r.waiters, func(a, b *waiter) int { return cmp.Compare(a.stage, b.stage) }).stage
	if r.atStill() {
		r.slowed = p.slowedIn(r.lane)
		r.instant.At = min(max(p.still, p.oldestFor(now, r.waiters)), p.confirmed.At)
		if r.nextInstant, r.leisure = r.instant.At, 0; !r.lane.Question.Periodic || p.freshFor(now, r.lane) > 0 {
			p.sendOn(now, r, func(w *waiter) bool { return w.Gathers })
		}
	}
	r.patient = r.lane.use == evidence.AtStill && slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.Recurs || w.Gathers })
	r.needsNoted, r.besideFresh = freshest > stills.BesideFresh, freshest == stills.BesideFresh
	if r.besideFresh {
		r.freshFor = p.freshFor(now, r.lane) - stills.Lead // It must not grow by being passed to and fro.
	}
}

// needStills tells the gateways, once in a still, that a recurring question depends on a sample group's vouches.
func (rd *reader) needStills(r *round, sampleGroup int32, view *evidence.View) {
	if rd.stillNeeded[sampleGroup] == rd.still || r.instant.At.Sub(rd.still).Abs() > sameStill {
		return
	}
	_, latest := view.Clock()
	rd.stillNeeded[sampleGroup] = rd.still
	rd.requests.Needs = append(rd.requests.Needs, evidence.Need{SampleGroup: sampleGroup, Deadline: stills.Deadline, Aged: true, Phase: stills.PhaseOf(latest)})
}

// awaitStill returns the probes that cannot wait for the still's vouches. Those tell which sensors have lapsed, and so must be probed
// anyway. A plan that was made without them would also probe others, for width that it turns out not to need.
func (tg *tightener) awaitStill(now clock.Time, r *round, g *group, probes []cover.Candidate) (leaving []cover.Candidate, othersWait bool) {
	backBy := min(r.instant.At.Add(stills.Lead), r.replyBy)
	if now >= backBy || !slices.ContainsFunc(g.open, func(t partTally) bool {
		tg.spend(1)
		return tg.store.VouchedUntil(g.parts[t.part].sampleGroup, r.instant) < r.instant.At && tg.store.Station(t.station).Phase != 0
	}) {
		return probes, false
	}
	leaving = slices.DeleteFunc(probes, func(c cover.Candidate) bool {
		tg.spend(1)
		return now.Add(prospect.BatchTime(tg.prober.roundTrip(c.Sensor))+evidence.Slack) < backBy
	})
	if othersWait = len(leaving) < len(probes); othersWait {
		g.weighAgainAt = min(g.weighAgainAt, now.Add(evidence.Slack))
	}
	return leaving, othersWait
}

// settleAtStill answers the waiters that are met, and sends on those that will not be. With final, that is all the others.
func (p *Planner) settleAtStill(now clock.Time, r *round, final bool) {
	p.answerMet(now, r)
	p.sendOn(now, r, func(w *waiter) bool {
		attempt := r.attemptOf(w)
		next, ends := attempt.Judge(now, r.lane.Arithmetic, len(r.groups), func(set int) *tally.Total { return &r.groups[set].total })
		if !ends && !final && !w.overdrawn && now < attempt.LeaveBy() {
			return false
		}
		if w.stage = next; next == stills.AsFresh {
			w.rounds = 0 // Its demand counts again.
		}
		return true
	})
}

// mustLeaveStill reports whether some waiter has no more time for one.
func (r *round) mustLeaveStill(now clock.Time) bool {
	return r.atStill() && slices.ContainsFunc(r.waiters, func(w *waiter) bool { return now >= r.attemptOf(w).LeaveBy() })
}

func (r *round) attemptOf(w *waiter) *stills.Attempt {
	return &stills.Attempt{Request: &w.Request, Goal: w.goal(), Gathers: w.Gathers, Recurs: w.Recurs, Instant: r.instant.At, ReplyBy: w.ReplyBy, Batch: prospect.BatchTime(r.lane.slowest), Slowed: r.slowed}
}

// tellsDemand is false where a gathering has told the policy, or where it should not hear.
func (w *waiter) tellsDemand() bool {
	return w.Gathers || w.stage != stills.Quietly && (w.stage != stills.AtStill || !w.Recurs)
}

// nobody awaits the reply to a query that gathers.
type nobody struct{}

func (nobody) Reply(uint64, *api.Reply, clock.Time)    {}
func (nobody) Fallback(uint64, *api.Reply, clock.Time) {}
