package span_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// call is one query, and what came of it.
type call struct {
	api.Request
	sent, repliedAt clock.Time
	replies         int
	reply           *api.Reply
	fallbacks       []*api.Reply
}

func (c *call) String() string {
	return fmt.Sprintf("%+v, sent at %v, got %+v", c.Request, time.Duration(c.sent), c.reply)
}

func (c *call) due() clock.Time { return c.sent.Add(time.Duration(c.DeadlineMs) * time.Millisecond) }

func (s *site) ask(server int, r api.Request, budget float64) *call {
	c := &call{Request: r, sent: s.now.Add(-time.Duration(r.AgeMs) * time.Millisecond)}
	ticket, ask := uint64(len(s.calls)), node.Ask{Request: r, Left: c.due().Sub(s.now) - 20*time.Millisecond, Client: "script", Budget: budget}
	s.calls = append(s.calls, c)
	testtool.MustGet(s.catalog.Resolve(r.Query, r.SkipOutOfService))
	if m := s.partitions[0].members[server-1]; len(s.partitions) == 1 {
		m.node.Ask(m.clock(), ticket, ask)
	} else if !m.front.Ask(ticket, ask) {
		s.Reply(ticket, nil)
	}
	return c
}

func (s *site) Reply(ticket uint64, r *api.Reply) {
	c := s.calls[ticket]
	c.reply, c.repliedAt, c.replies = r, s.now, c.replies+1
}

func (s *site) Fallback(ticket uint64, r *api.Reply) {
	s.calls[ticket].fallbacks = append(s.calls[ticket].fallbacks, r)
}

// await returns a query's reply, once that has been judged.
func (s *site) await(t *testing.T, c *call) *api.Reply {
	t.Helper()
	for c.replies == 0 && s.now < c.due() {
		s.pass(tick)
	}
	if s.judge(t, c); c.reply == nil {
		t.Fatalf("no reply: %v", c)
	}
	return c.reply
}

var aggregates = []string{"count(%s > 50)", "sum(%s)", "avg(%s)", "min(%s)", "max(%s)", "topk(3, %s)", "bottomk(10, %s)", "quantile(0.5, %s)", "quantile(0.9, %s)"}

// request has a deadline that a healthy site can keep.
func request(random *rand.Rand) api.Request {
	selector := []string{"load", "load", "load", `load{station=~"s[01]"}`, `load{station=~"s[2]"}`}[random.IntN(5)]
	r := api.Request{Accuracy: api.Within([]float64{0, 1, 5, 40}[random.IntN(4)]), DeadlineMs: 1000, Explain: random.IntN(5) == 0, Hurry: random.IntN(5) == 0}
	if random.IntN(6) == 0 {
		selector = "level"
	}
	aggregate := random.IntN(len(aggregates))
	r.Query, r.List = fmt.Sprintf(aggregates[aggregate], selector), random.IntN(4) == 0 && aggregate != 1 && aggregate != 2 && aggregate < 7
	if random.IntN(3) == 0 {
		r.Query += " by (zone)"
	}
	switch random.IntN(4) {
	case 0:
		if aggregate != 5 && aggregate != 6 {
			r.Query, r.Accuracy = fmt.Sprintf("%s > %d", r.Query, random.IntN(70)), api.Accuracy{}
		}
	case 1:
		r.Accuracy.Percent = true
	}
	switch random.IntN(12) {
	case 0:
		r.SampledAfter, r.DeadlineMs = "now", 2000
	case 1:
		r.SpentMs, r.AgeMs = 100, 100
	}
	return r
}

// judge demands that each reply and fallback is true of the instant that it names. A query that was passed on names one that may be a little later.
func (s *site) judge(t *testing.T, c *call) {
	t.Helper()
	if c.replies > 1 {
		t.Errorf("a second reply: %v", c)
	}
	for _, r := range append(c.fallbacks, c.reply) {
		if r == nil {
			continue
		}
		q := testtool.MustGet(s.catalogs[r.InventoryVersion-1].Resolve(c.Query, c.SkipOutOfService))
		instant := clock.Time(time.Duration(r.InstantMs) * time.Millisecond)
		fault := s.faultOf(c, q, r, instant)
		for at := c.sent; fault != "" && len(q.Parts) == 1 && at < instant; at = at.Add(time.Millisecond) {
			if s.faultOf(c, q, r, at) == "" {
				fault = ""
			}
		}
		if instant < c.sent || r == c.reply && instant > c.repliedAt {
			fault = "its instant is outside its window"
		}
		if fault != "" {
			t.Errorf("wrong: %s: %v, in %+v", fault, c, r)
		}
	}
}

// membersOf names the sensors of each set.
func membersOf(q *query.Question) [][]string {
	ids := make([][]string, len(q.Sets))
	for i := 0; i < len(ids) && q.Parts == nil; i++ {
		for m := range q.MembersAtLimits(i, nil) {
			ids[i] = append(ids[i], m.ID)
		}
	}
	for _, p := range q.Parts {
		for own, some := range membersOf(p.Question) {
			ids[p.Groups[own]] = append(ids[p.Groups[own]], some...)
		}
	}
	return ids
}

func (s *site) valueAt(id string, at clock.Time) float64 {
	series := s.truth[id]
	return series.At(series.SampleAt(time.Duration(at), period))
}

// leastAge is that of the newest sample at an instant, less the ticks that a reply spends within its servers.
func (s *site) leastAge(q *query.Question, instant, now clock.Time) time.Duration {
	var newest time.Duration
	for _, id := range slices.Concat(membersOf(q)...) {
		series := s.truth[id]
		newest = max(newest, series.Phase+period*time.Duration(series.SampleAt(time.Duration(instant), period)))
	}
	return time.Duration(now) - newest - 3*tick
}

func (s *site) faultOf(c *call, q *query.Question, r *api.Reply, at clock.Time) string {
	groups, explained := r.Groups, r.Explain
	if !q.Grouped {
		groups = []api.Group{{Status: r.Status, Verdict: r.Verdict, Low: r.Low, High: r.High, Sensors: r.Sensors, Listed: r.Listed}}
	}
	if c.Explain && len(explained) != r.Sensors || r.Reason == api.NoQuorum && !s.barred {
		return "it lacks explanations, or a quorum"
	}
	if c.SampledAfter == "now" && r.Status == api.Answer && r.SampleAgeMs > c.repliedAt.Sub(c.sent).Milliseconds()+1 {
		return "it rests on old samples"
	}
	if short := s.leastAge(q, at, c.repliedAt).Milliseconds() - r.SampleAgeMs; r == c.reply && r.SampleAgeMs > 0 && short > 0 {
		return fmt.Sprint("its samples are older than it says, by ", short, " ms")
	}
	for i, ids := range membersOf(q) {
		var values, lows, highs []float64
		for _, id := range ids {
			values = append(values, s.valueAt(id, at))
		}
		g, truth := groups[i], math.Round(q.Of(values)*1e11)/1e11
		if !groupIsRight(c, q, g, truth) || g.Sensors != len(ids) {
			return fmt.Sprintf("group %d was %v", i, truth)
		}
		if q.Aggregate.Lists() && !rankingIsRight(c, q, g, ids, values) {
			return fmt.Sprintf("the ranking of group %d is wrong among %v", i, values)
		}
		if part := r.Reachable; part != nil {
			var others []float64
			for k, id := range ids {
				if !slices.Contains(r.Blockers, id) {
					others = append(others, values[k])
				}
			}
			if len(others) != part.Sensors || q.Of(others) < part.Low-1e-9 || q.Of(others) > part.High+1e-9 {
				return "its reachable part is not that of the sensors which it does not name"
			}
		}
		for k, id := range ids {
			holds := values[k] == truth
			if q.Aggregate.Lists() {
				holds = holds || values[k] > truth == q.Aggregate.Descends()
			} else if q.Aggregate == query.Count {
				holds = q.Term(interval.Point(values[k])).Lo == 1
			}
			if certain := slices.Contains(r.Certain, id); c.List && (certain && !holds || holds && !certain && !slices.Contains(r.Possible, id)) {
				return "its lists are wrong about " + id
			}
			if c.Explain {
				x := explained[0]
				if explained, lows, highs = explained[1:], append(lows, x.Low), append(highs, x.High); x.Sensor != id || values[k] < x.Low || values[k] > x.High {
					return "its explanation is wrong about " + id
				}
			}
		}
		if c.Explain && beyondRounding(q.Of(lows), g.Low)+beyondRounding(q.Of(highs), g.High) > 1e-9 {
			return "its explanations do not add up to it"
		}
	}
	return ""
}

func rankingIsRight(c *call, q *query.Question, g api.Group, ids []string, values []float64) bool {
	allowed, a := c.Accuracy.Allows(g.Low, g.High), tally.ArithmeticOf(q)
	worstListed, bestLeftOut, widest := math.Inf(-1), math.Inf(1), 0.0
	for k, id := range ids {
		at, v := slices.IndexFunc(g.Listed, func(x api.Listed) bool { return x.ID == id }), a.Mirror(interval.Point(values[k])).Lo
		switch {
		case at < 0:
			bestLeftOut = min(bestLeftOut, v)
		case values[k] < g.Listed[at].Low-1e-9 || values[k] > g.Listed[at].High+1e-9:
			return false
		default:
			worstListed, widest = max(worstListed, v), max(widest, g.Listed[at].High-g.Listed[at].Low)
		}
	}
	return g.Status != api.Answer || len(g.Listed) == min(q.Rank.K, len(ids)) && widest <= allowed && worstListed-bestLeftOut <= allowed+1e-9
}

func groupIsRight(c *call, q *query.Question, g api.Group, truth float64) bool {
	switch {
	case truth < g.Low-1e-9 || truth > g.High+1e-9:
		return false
	case g.Status != api.Answer:
		return true
	case q.Decision != nil:
		return g.Verdict != api.Unknown && (g.Verdict == api.Yes) == q.Decision.Holds(truth)
	}
	return g.High-g.Low <= c.Accuracy.Allows(g.Low, g.High)
}

// beyondRounding is how far a sum misses a bound. Only an open bound is excused its rounding, and it excuses nothing of the other.
func beyondRounding(sum, bound float64) float64 {
	miss := math.Abs(sum - bound)
	if math.Abs(bound) > 1e30 && miss <= 1e-14*math.Abs(bound) {
		return 0
	}
	return miss
}
