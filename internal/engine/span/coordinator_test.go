package span

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// script is a coordinator whose partitions are played by a test. Each has one sensor, and one replica on the same server.
type script struct {
	*Coordinator
	now      clock.Time
	catalog  *query.Catalog
	sent     []*deal.Message
	answered int
	last     *api.Reply
	// unplaced leaves the partitions with no replicas.
	unplaced bool
}

func newScript(partitions int) *script {
	rows := "id,station,quantity,min,max,period_ms,latency_ms,cost\n"
	for p := range partitions {
		rows += fmt.Sprintf("m%d,s%d,load,0,100,1000,4,1\n", p, p)
	}
	site := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(rows)))).Split(1)
	s := &script{catalog: query.NewSiteCatalog(site, 1, nil)}
	s.Coordinator = New(1, 1, s, new(Queue))
	return s
}

func (s *script) vantage() *deal.Vantage {
	return &deal.Vantage{At: s.now, Catalog: s.catalog, Confirmed: clock.Instant{At: s.now}, InTouch: true}
}

func (s *script) ask(text string, accuracy float64) tally.Arithmetic {
	q := &Query{Request: api.Request{Query: text, Accuracy: api.Within(accuracy), DeadlineMs: 500}, Arrived: s.now, Deadline: waiting.In(s.now, 480*time.Millisecond, 0), Met: s.vantage(), Floor: clock.Never}
	q.Follow(q.Met, testtool.MustGet(s.catalog.Resolve(text, false)), nil)
	s.Ask(q)
	return tally.ArithmeticOf(q.Question)
}

// step returns what was sent in the next millisecond.
func (s *script) step() []*deal.Message {
	s.now, s.sent = s.now.Add(time.Millisecond), s.sent[:0]
	s.Tick(s.now, s.vantage())
	return s.sent
}

func (s *script) report(to *deal.Message, r *deal.Report) {
	s.Take(s.now, 1, &deal.Message{Partition: to.Partition, Round: to.Round, FromReplica: true, Report: r})
}

func (s *script) Send(_ int, m *deal.Message) bool {
	s.sent = append(s.sent, m)
	return true
}

func (s *script) Reply(_ *Query, r *api.Reply, _ clock.Time) {
	if s.last = r; r != nil && r.Status == api.Answer {
		s.answered++
	}
}

func (s *script) Servers(uint64) []int {
	if s.unplaced {
		return nil
	}
	return []int{1}
}

func (*script) Confirm(clock.Time)                         {}
func (*script) Fallback(*Query, *api.Reply, clock.Time)    {}
func (*script) Find(*Query) bool                           { return true }
func (*script) Coordinate(*Query)                          {}
func (*script) Stretched(uint64) *query.Stretched          { return nil }
func (*script) MayShape(deal.Caller, string, float64) bool { return true }
func (*script) Affords(deal.Caller, float64) bool          { return true }

func TestBoundariesTakeTheirWidthBeforeTheRestIsDealt(t *testing.T) {
	s := newScript(2)
	a := s.ask("sum(load)", 10)
	for _, open := range s.step() {
		total := tally.Total{Tally: a.Empty(), Sensors: 2}
		total.Proven, total.Expected = interval.Interval{Hi: 20}, interval.Interval{Hi: 20}
		total.Blocked, total.Straddled, total.Blockers, total.Spent = interval.Interval{Hi: 2}, interval.Interval{Hi: 2}, 1, 1
		s.report(open, &deal.Report{Number: 1, InventoryVersion: 1, Idle: true, Later: time.Millisecond, Groups: []deal.Group{{Total: total, OffersFor: 1, Offers: deal.Offers{}.With(20, 1, 1)}}})
	}
	var widths []float64
	for _, m := range s.step() {
		if m.Aim != nil {
			widths = append(widths, m.Aim.Targets[0].Width)
		}
	}
	if !slices.Equal(widths, []float64{0, 6}) {
		t.Errorf("boundaries took 4 of 10, and the partitions were dealt %v", widths)
	}
}

func TestRefusalHasAReachablePartOnlyIfAllItsBlockersAreNamed(t *testing.T) {
	for _, text := range []string{"sum(load)", "min(load)"} {
		for _, unnamed := range []int{0, 1} {
			s := newScript(2)
			a := s.ask(text, 10)
			for i, open := range s.step() {
				g := deal.Group{Total: blocking(a, interval.Interval{Hi: 100}, 100, 1), NamedBelow: math.Inf(-1)}
				if g.Total.Sensors, g.Total.Proven, g.Total.Expected = 2, interval.Point(50), interval.Point(50); i >= unnamed {
					g.Blockers, g.NamedBelow = []tally.Blocker{{Sensor: fmt.Sprint("m", i)}}, math.Inf(1)
				}
				s.report(open, &deal.Report{Number: 1, Aim: 9, InventoryVersion: 1, Idle: true, Groups: []deal.Group{g}})
			}
			for s.last == nil {
				s.step()
			}
			if len(s.last.Blockers) != 2-unnamed || (s.last.Reachable != nil) != (unnamed == 0) {
				t.Errorf("%s, with %d unnamed: %+v", text, unnamed, s.last)
			}
		}
	}
}

func TestRoundBeginsAgainOnceItsPartitionsHaveReplicas(t *testing.T) {
	s := newScript(2)
	s.unplaced = true
	s.ask("sum(load)", 10)
	opens := 0
	for i := range 30 {
		s.unplaced = i < 20
		opens += len(s.step())
	}
	if opens != 2 {
		t.Errorf("%d partitions were asked", opens)
	}
}

func TestOnlyANewerReportOfTheRoundsInventoryIsTaken(t *testing.T) {
	s := &share{lanePart: &lanePart{Part: query.Part{Question: &query.Question{InventoryVersion: 1}, Groups: []int32{0}}}, replicas: []replica{{server: 1}}}
	s.present = &s.replicas[0]
	for _, c := range []struct {
		number, version uint64
		taken           bool
	}{{2, 1, true}, {1, 1, false}, {3, 2, false}} {
		if s.take(0, 1, &deal.Message{Report: &deal.Report{Number: c.number, InventoryVersion: c.version, Groups: make([]deal.Group, 1)}}) != c.taken {
			t.Errorf("%+v does not hold", c)
		}
	}
}

// BenchmarkWideRound is the work for one count over 40 partitions, with one begun each millisecond.
// Each partition reports three times in 60 ms, and answers every repeat. The messages are not encoded.
func BenchmarkWideRound(b *testing.B) {
	s, messages := newScript(40), 0
	due := map[clock.Time][]func(){}
	for i := 0; b.Loop(); i++ {
		a := s.ask(fmt.Sprintf("count(load > %d)", 1+i%64), 0)
		for _, m := range s.step() {
			if messages++; m.Open == nil && m.Close == nil {
				s.report(m, nil)
				messages++
			}
			for k := 0; k < 3 && m.Open != nil; k++ {
				total := tally.Total{Tally: a.Empty(), Sensors: 1}
				total.Awaited.Hi, total.AwaitedSensors = float64(2-k), 1
				at := s.now.Add(time.Duration(k*(10+int(m.Partition)/2)) * time.Millisecond)
				due[at] = append(due[at], func() {
					s.report(m, &deal.Report{Number: uint64(1 + k), InventoryVersion: 1, Idle: k == 2, Groups: []deal.Group{{Total: total}}})
				})
			}
		}
		for _, report := range due[s.now] {
			report()
			messages++
		}
		delete(due, s.now)
	}
	if s.answered < b.N-100 {
		b.Errorf("%d of %d were answered", s.answered, b.N)
	}
	b.ReportMetric(float64(messages)/float64(b.N), "messages/op")
}

func TestBusyReplicaLosesQuestionsToNearOnesInProportion(t *testing.T) {
	moved := func(own, other uint8, trip time.Duration) (percent int) {
		ro := newRoster(1)
		ro.site = &deal.Vantage{Peers: []deal.Peer{{Origin: 2, Trip: trip}}}
		ro.hear(0, 1, &deal.Message{Partition: 1, Load: own})
		ro.hear(0, 2, &deal.Message{Partition: 1, Load: other})
		for feeder := range 100 {
			if ro.rank(0, fmt.Sprint("feeder ", feeder), 1, []int{1, 2})[0] == 2 {
				percent++
			}
		}
		return percent
	}
	calm, even, some, all, far := moved(30, 0, 0), moved(90, 90, 0), moved(80, 60, 0), moved(95, 20, 0), moved(95, 20, 10*time.Millisecond)
	if calm+even+far != 0 || some < 35 || some > 65 || all != 100 {
		t.Errorf("%d%% left a calm replica, %d%% an equal one, %d%% and %d%% a busier one, and %d%% the centre", calm, even, some, all, far)
	}
}

func TestNarrowestRoundGathersWhatItAwaitedAfterItsQueryHasMovedOn(t *testing.T) {
	s := newScript(1)
	a := s.ask("sum(load)", 0)
	straddled := func(width float64) tally.Total {
		total := blocking(a, interval.Interval{Hi: width}, 100, 1)
		total.Sensors, total.Straddled, total.Spent = 2, total.Blocked, 1
		return total
	}
	closed := map[deal.Round]bool{}
	run := func(ms int) (opened *deal.Message) {
		for range ms {
			for _, m := range s.step() {
				if closed[m.Round] = closed[m.Round] || m.Close != nil; m.Open != nil {
					opened = m
				}
			}
		}
		return opened
	}
	boundary, coming := tally.Blocker{Sensor: "boundary"}, tally.Blocker{Sensor: "coming"}
	first, awaiting := run(1), straddled(5)
	awaiting.Proven, awaiting.Awaited, awaiting.AwaitedSensors = interval.Interval{Hi: 9}, interval.Interval{Hi: 9}, 1
	s.report(first, &deal.Report{Number: 1, InventoryVersion: 1, Later: time.Millisecond, Probed: 1, Groups: []deal.Group{{Total: awaiting, Blockers: []tally.Blocker{boundary, coming}}}})
	second := run(5)
	for n := range uint64(2) {
		s.report(second, &deal.Report{Number: 1 + n, Aim: 9, InventoryVersion: 1, Idle: true, Probed: 4, Groups: []deal.Group{{Total: straddled(27), Blockers: []tally.Blocker{boundary}}}})
		if run(5); s.last != nil {
			t.Fatalf("refused while evidence was on its way: %+v", s.last)
		}
	}
	s.report(first, &deal.Report{Number: 2, Aim: 9, InventoryVersion: 1, Idle: true, Probed: 2, Groups: []deal.Group{{Total: straddled(5), Blockers: []tally.Blocker{boundary}}}})
	if run(5); s.last == nil || s.last.High-s.last.Low > 5.001 || !slices.Equal(s.last.Blockers, []string{"boundary"}) || s.last.Probed != 6 {
		t.Errorf("the refusal was %+v", s.last)
	}
	if !closed[first.Round] || !closed[second.Round] || len(s.byName) > 0 {
		t.Errorf("rounds were left open: %v", closed)
	}
}

// Such an instant gives only the limits, so even a little time at a later one is worth more.
func TestRoundWhoseSamplesAreTooOldMovesWhileAnyTimeIsLeft(t *testing.T) {
	s := newScript(1)
	a := s.ask("sum(load)", 0)
	total := blocking(a, interval.Interval{Hi: 100}, 100, 1)
	s.report(s.step()[0], &deal.Report{Number: 1, Aim: 9, InventoryVersion: 1, Idle: true, Stale: true, Later: 440 * time.Millisecond, Groups: []deal.Group{{Total: total}}})
	for s.last == nil {
		if slices.ContainsFunc(s.step(), func(m *deal.Message) bool { return m.Open != nil }) {
			return
		}
	}
	t.Errorf("it was refused after %v, with no other round", s.now.Sub(0))
}
