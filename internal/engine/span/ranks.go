package span

import (
	"slices"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/rank"
)

// ranking is what the partitions were last told of one group of a question that ranks.
type ranking struct {
	deal.Ranking
	// probed is one more than the probes that the round had sent when it last guessed, with that outlook. A guess that sends none is not repeated.
	probed  int
	outlook tally.Outlook
}

// goals has those of the waiters, once each.
func (r *round) goals(group int) (goals []tally.Goal) {
	for _, q := range r.waiters {
		if !slices.Contains(goals, q.goal().In(group)) {
			goals = append(goals, q.goal().In(group))
		}
	}
	return goals
}

// dealRanks is dealGroup for a question that ranks. A quantile is brought into focus before it is aimed at.
func (r *round) dealRanks(now clock.Time, i int) {
	g, goals := &r.groups[i], r.goals(i)
	t, next := &g.total, g.ranking.Ranking
	blocked := t.Blockers > 0 && slices.ContainsFunc(goals, func(goal tally.Goal) bool { return !goal.Expects(r.Arithmetic, t) })
	if t.Blockers > 0 {
		r.markBlocked(i, blocked)
	}
	if w := tally.Strictest(goals, t).InTheWay(t); blocked && w.Meet(next.InTheWay.Interval) != w.Interval {
		next.InTheWay = w
	}
	focus, blurred := tally.Refocus(goals, t, next.Exact)
	if blurred || next.Batch == 0 {
		next.Focus = focus
	}
	if next.Aim = (tally.Aim{}); !blurred {
		next.Aim = r.aimAt(now, i)
	}
	if was := &g.ranking; next.Aim.Guesses() || blurred && (was.Batch == 0 || next.Focus != was.Focus) || next.InTheWay != was.InTheWay ||
		!slices.Equal(next.Aim.Windows, was.Aim.Standing()) {
		r.tell(i, next)
	}
}

// aimAt is what all the waiters need of a group. The first that needs anything pays.
func (r *round) aimAt(now clock.Time, i int) (aim tally.Aim) {
	g, probed := &r.groups[i], 1
	for k := range r.shares {
		if report := r.shares[k].report; report != nil {
			probed += report.Probed
		}
	}
	outlook, until := tally.OutlookAt(now, r.instant, r.replyBy, g.plans, r.open.Hurry)
	if r.nextDeal = min(r.nextDeal, until); probed <= g.ranking.probed && outlook == g.ranking.outlook {
		outlook = tally.Hoping
	}
	for _, q := range r.waiters {
		wasEmpty := aim.IsEmpty()
		if q.goal().In(i).Extend(&aim, &g.total, outlook); wasEmpty && !aim.IsEmpty() {
			r.charge(q)
		}
	}
	if aim.Guesses() {
		g.ranking.probed, g.ranking.outlook, g.plans = probed, outlook, g.plans+1
	}
	return aim
}

// tell gives each partition a ranking, with a share of each bar's need in proportion to its sensors that are likely to serve.
func (r *round) tell(i int, next deal.Ranking) {
	g := &r.groups[i]
	next.Batch, next.Level = g.ranking.Batch+1, r.level(g)
	g.ranking.Ranking = next
	// Each partition counts as having a trace of one, so that some try even if none is likely.
	weight := func(b rank.Bar, report *deal.Group) int { return 1 + 1024*report.Total.Order.Likely(b) }
	all, dealt := make([]int, len(next.Aim.Bars)), make([]int, len(next.Aim.Bars))
	r.eachLive(i, func(report *deal.Group, _ *deal.Target) {
		for k, b := range next.Aim.Bars {
			all[k] += weight(b, report)
		}
	})
	r.eachLive(i, func(report *deal.Group, target *deal.Target) {
		own := next
		own.Aim.Bars = slices.Clone(next.Aim.Bars)
		for k, b := range next.Aim.Bars {
			upTo := func() int { return int((int64(b.Need)*int64(dealt[k]) + int64(all[k]/2)) / int64(all[k])) }
			before := upTo()
			dealt[k] += weight(b, report)
			own.Aim.Bars[k].Need = upTo() - before
		}
		target.Ranking = &own
	})
}

// sharpen asks for a quantile's exact bounds, which a refusal needs.
func (r *round) sharpen(i int) {
	if g := &r.groups[i]; r.Ranked && !g.ranking.Exact {
		if focus, needed := tally.Refocus(r.goals(i), &g.total, true); needed {
			r.tell(i, deal.Ranking{Aim: tally.Aim{Windows: g.ranking.Aim.Standing()}, Focus: focus, Exact: true, InTheWay: g.ranking.InTheWay})
		}
	}
}

func (r *round) level(g *group) float64 { return tally.Goal{Question: r.Question}.Level(&g.total) }

// foci is a partition's Close.Foci.
func (r *round) foci(s *share) (foci []interval.Interval) {
	for i := 0; i < len(s.Groups) && r.Ranked; i++ {
		foci = append(foci, tally.Goal{Question: r.Question}.NextFocus(&r.groups[s.Groups[i]].total, s.wanted[i]))
	}
	return foci
}

// levelsAreKnown reports whether every group has been aimed at, so that the first probes can carry terms that suit the question.
func (s *share) levelsAreKnown() bool {
	return !slices.ContainsFunc(s.targets, func(t deal.Target) bool { return t.Ranking == nil || t.Ranking.Aim.IsEmpty() })
}
