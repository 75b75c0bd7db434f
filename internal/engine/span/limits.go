package span

import (
	"cmp"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// limits stands in for the report of a partition that gives none. What takes a pass over its sensors is found when it is first needed.
type limits struct {
	tally.Arithmetic
	stretched  *query.Stretched
	groups     []deal.Group
	outOfRange []string
	sensors    int
	listed     bool
	partial    map[int]*partialSum
}

// limitsOf is kept with the lane, since a partition that is lost is so for many rounds.
func (s *share) limitsOf(server Server) *limits {
	if stretched := server.Stretched(s.Partition); s.limits == nil || s.limits.stretched != stretched {
		s.limits = newLimits(s.Question, stretched)
	}
	return s.limits
}

func newLimits(q *query.Question, stretched *query.Stretched) *limits {
	refusal := q.AtLimits(api.TooSlow, stretched)
	l := &limits{Arithmetic: tally.ArithmeticOf(q), stretched: stretched, partial: map[int]*partialSum{}, groups: make([]deal.Group, len(q.Sets)), outOfRange: refusal.OutOfRange, sensors: refusal.Sensors}
	for i, set := range q.Sets {
		terms, n := interval.Interval{Lo: refusal.Low, Hi: refusal.High}, len(set.Members)
		if q.Grouped {
			terms = interval.Interval{Lo: refusal.Groups[i].Low, Hi: refusal.Groups[i].High}
		}
		if q.Aggregate == query.Avg {
			terms = interval.Interval{Lo: terms.Lo * float64(n), Hi: terms.Hi * float64(n)} // The magnitude covers this rounding.
		}
		l.groups[i].Total = blocking(l.Arithmetic, l.Mirror(terms), max(terms.Hi, -terms.Lo), n)
		l.groups[i].Total.Order = l.OrderAtLimits(i, stretched)
	}
	return l
}

// blocking is the total of sensors of which nothing more can be learned.
func blocking(a tally.Arithmetic, terms interval.Interval, magnitude float64, sensors int) tally.Total {
	t := tally.Total{Tally: a.Empty(), Sensors: sensors}
	t.Blocked, t.Magnitude, t.Blockers = terms, magnitude, int32(sensors)
	return t
}

// blockers is nil if limits settle the whole group. Otherwise it has even the sensors that they do settle, since a reachable part lacks them all.
func (l *limits) blockers(group int, known *selections) []tally.Blocker {
	if l.groups[group].Total.Blocked.Width() == 0 && !l.Ranked {
		return nil
	}
	return l.named(group, known)
}

// named is as many of a group's sensors and stations as a reply could name.
func (l *limits) named(group int, known *selections) []tally.Blocker {
	g := &l.groups[group]
	if g.Blockers == nil {
		members := known.nameable(l.Question, group, l.stretched)
		g.Blockers = make([]tally.Blocker, len(members))
		for i, m := range members {
			g.Blockers[i] = tally.Blocker{Sensor: m.ID, Station: m.Station, Lowest: l.Term(m.Sensor, m.Limits).Lo}
		}
	}
	return g.Blockers
}

// partialSum is that of a group's first sensors.
type partialSum struct {
	query.DecimalSum
	sensors int
}

// decimalsPortion is the work of one call of decimals, in the unit of DecimalWork. It is enough for a plain sum of a usual partition.
const decimalsPortion = 300_000

// decimals is nil until enough calls have done the work, since a coordinator cannot pause.
func (l *limits) decimals(group int) []string {
	g := &l.groups[group]
	if g.Decimals != nil {
		return g.Decimals
	}
	sum, passed := cmp.Or(l.partial[group], new(partialSum)), 0
	until := sum.sensors + decimalsPortion/l.Question.DecimalWork()
	for m := range l.Question.MembersAtLimits(group, l.stretched) {
		if passed++; passed > until {
			l.partial[group] = sum
			return nil
		} else if passed > sum.sensors {
			sum.AddSensor(l.Question.Weights, m.Sensor, m.Limits)
			sum.sensors++
		}
	}
	delete(l.partial, group)
	g.Decimals = sum.Ends()
	return g.Decimals
}

// list gives every group the lists that the lane's queries ask for.
func (l *limits) list(request *api.Request, why api.Why) {
	for i := 0; i < len(l.groups) && !l.listed; i++ {
		l.groups[i].ListAtLimits(request, l.Arithmetic, i, l.stretched, why)
	}
	l.listed = true
}
