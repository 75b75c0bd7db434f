package planner

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// planRanks is planProbes for a question that ranks.
func (tg *tightener) planRanks(now clock.Time, r *round, g *group) (sent bool) {
	if r.dealt != nil {
		return tg.followRanking(now, r, g)
	}
	first, until := tally.OutlookAt(now, r.instant.At, r.replyBy, g.plans, r.hurried())
	plans, fresh := g.plans, false
	g.weighAgainAt = until
	for _, w := range r.strictestFirst(g) {
		for outlook := first; w.canPay(g) && now >= g.holdUntil; {
			var aim tally.Aim
			if w.goal().In(g.index).Extend(&aim, &g.total, outlook); aim.IsEmpty() || tg.mover.mustMove(now, r, g) {
				break
			}
			if !fresh { // Even in this step, another round may have sent probes.
				if fresh = true; tg.reader.readLoose(now, r, g) {
					continue
				}
			}
			if !tg.pursue(now, r, g, w, &aim) {
				if !aim.Guesses() {
					break
				}
				outlook = tally.Hoping
			}
		}
	}
	return g.plans > plans
}

// strictestFirst has one waiter for each goal and budget. The first one's probes serve most of the others.
func (r *round) strictestFirst(g *group) (some []*waiter) {
	for _, w := range r.waiters {
		if !slices.ContainsFunc(some, func(x *waiter) bool { return x.goal() == w.goal() && x.account == w.account }) {
			some = append(some, w)
		}
	}
	slices.SortStableFunc(some, func(x, y *waiter) int {
		return cmp.Compare(x.wanted(r.lane.Arithmetic, g), y.wanted(r.lane.Arithmetic, g))
	})
	return some
}

// followRanking acts on a coordinator's aim. Its windows stand until the next, but its guesses are for one batch.
func (tg *tightener) followRanking(now clock.Time, r *round, g *group) (sent bool) {
	told, plans := r.dealt.target(g).Ranking, g.plans
	if told == nil || !r.waiters[0].canPay(g) || told.Aim.IsEmpty() || told.Aim.Guesses() && told.Batch == g.batch {
		return false
	}
	tg.reader.readLoose(now, r, g)
	for more := true; more && now >= g.holdUntil; {
		more = tg.pursue(now, r, g, r.waiters[0], &told.Aim) && !told.Aim.Guesses()
	}
	if r.waiters[0].canPay(g) && !g.trickle.waits(now) {
		g.batch = told.Batch
	}
	return g.plans > plans
}

// pursue sends the probes for an aim, and reports whether any asked for what was not on its way already.
func (tg *tightener) pursue(now clock.Time, r *round, g *group, payer *waiter, aim *tally.Aim) (isNew bool) {
	probes := tg.chooser.chooseRanked(now, r, g, aim)
	if tg.chooser.offers.HeldBack || slices.ContainsFunc(probes, tg.prober.untimed) {
		g.holdUntil = now.Add(evidence.Slack)
	}
	chosen := plan{probes: probes}
	if tg.fit(now, g, payer, &chosen); chosen.cut {
		g.holdUntil = g.trickle.nextAt
	}
	return len(chosen.probes) > 0 && r.payForPlan(now, g, payer, tg.prober.costOf(chosen.probes)) && tg.sendPlan(now, r, g, payer, chosen)
}

// chooseRanked picks the probes for an aim. The list is good until the next plan.
func (ch *chooser) chooseRanked(now clock.Time, r *round, g *group, aim *tally.Aim) []cover.Candidate {
	ch.reset()
	a, left, lastBatch := r.lane.Arithmetic, r.replyBy.Sub(now), r.replyBy.Sub(tally.LastCall(r.instant.At, r.replyBy))
	take := func(s *prospect.Setting, sensor int32, term interval.Interval) {
		if s.WidensOn() {
			ch.offers.Consider(s, a, sensor, term)
		} else {
			ch.candidates = append(ch.candidates, cover.Candidate{Sensor: sensor, Cost: ch.store.Sensor(sensor).Cost})
		}
	}
	ties := 0
	// Thousands may tie for the last place of a topk, and any k of them will do.
	leads := func(w tally.Window, sensor int32, term interval.Interval) bool {
		if term.Width() <= w.Width {
			return false
		}
		guess := ch.likeliest(r, sensor, term)
		if guess == w.Hi {
			ties++
		}
		return guess < w.Hi || guess == w.Hi && ties <= a.Question.Rank.K
	}
	ch.reader.visitParts(now, r, g, ch.reader.aimedAt(g, aim), func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		if term = expectedTerm(a, sensor, term, o); !s.CanProbe(sensor, o) || gainOfProbe(s, a, sensor, term) == 0 {
			return true
		}
		trip := s.RoundTrip(ch.store.Sensor(sensor))
		// Reads on demand take turns, so no wait is known to be safe for them.
		canWait := aim.Guesses() && prospect.BatchTime(trip) <= lastBatch && ch.store.Layout.RequestOf(sensor) == nil
		taken := !canWait && aim.Catches(term) || slices.ContainsFunc(aim.Scouting, func(w tally.Window) bool { return w.Catches(term) || leads(w, sensor, term) })
		if aim.StraddledBy(term) && (taken || ch.store.Layout.RequestOf(sensor) == nil) {
			c := cover.Contender{Sensor: sensor, Lo: term.Lo, Hi: term.Hi}
			if c.Guess, c.Doubt = ch.guess(r, sensor, term); !taken {
				c.Cost = ch.store.Sensor(sensor).Cost * prospect.LateFactor(trip, left)
			}
			ch.contenders = append(ch.contenders, c)
		}
		if taken {
			take(s, sensor, term)
		}
		return len(ch.candidates)+len(ch.contenders) < maxPlan
	})
	for _, o := range ch.usableOffers(now, r, g, 0) {
		ch.candidates = append(ch.candidates, o.Candidate)
	}
	for _, c := range cover.Pace(ch.spend).Clear(ch.contenders, aim.Bars) {
		if c.Cost > 0 {
			ch.candidates = append(ch.candidates, cover.Candidate{Sensor: c.Sensor, Cost: c.Cost})
		}
	}
	return ch.keepInStep(now, r, g, ch.candidates)
}

// aimedAt has the members that an aim may want probed, going by their last reads.
func (rd *reader) aimedAt(g *group, aim *tally.Aim) []partMembers {
	parts := rd.visited[:0]
	for i := range g.parts {
		p, wanted := &g.ranked.parts[i], memberMask(0)
		rd.spend(1 + bits.OnesCount32(p.near))
		for rest := p.near &^ (p.blocking() | p.probing); rest != 0; rest &= rest - 1 {
			terms := g.ranked.terms
			if p.awaited&rest&-rest != 0 {
				terms = g.ranked.expected
			}
			if aim.Concerns(terms[int(g.parts[i].first)+bits.TrailingZeros32(rest)]) {
				wanted |= rest & -rest
			}
		}
		if wanted != 0 {
			parts = append(parts, partMembers{int32(i), wanted})
		}
	}
	return parts
}

// inTheWay catches the blockers that keep a question that ranks from its answer.
func (r *round) inTheWay(g *group) tally.Window {
	switch {
	case !r.lane.Ranked:
	case r.dealt == nil:
		return tally.Strictest(r.goals(g), &g.total).InTheWay(&g.total)
	case r.dealt.target(g).Ranking != nil:
		return r.dealt.target(g).Ranking.InTheWay
	}
	return tally.Window{}
}

// level is where a question that ranks most likely stands in the whole site. It is NaN if that has not been told.
func (r *round) level(g *group) float64 {
	switch d := r.dealt; {
	case d == nil:
		return r.waiters[0].goal().Level(&g.total)
	case d.lowestElsewhere != nil:
		return d.lowestElsewhere[g.index]
	case d.target(g).Ranking != nil:
		return d.target(g).Ranking.Level
	}
	return math.NaN()
}
