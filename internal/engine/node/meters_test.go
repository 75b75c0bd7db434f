package node

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	meterCount, pointsEach = 20, 10
	rate                   = 0.05
	linkDelay              = 10 * time.Millisecond
)

// meters is one server, and a station that reads real meters on demand, in virtual time. Their values move all the
// time at exactly their declared rate, and each read shows one from any moment that the contract allows.
type meters struct {
	// logged is what the log holds.
	logged  *breach.Ledger
	t       *testing.T
	now     clock.Time
	random  *rand.Rand
	catalog *query.Catalog
	node    *Node
	host    *station.Host
	events  []event
	replies map[uint64]*api.Reply
	tickets uint64

	// trip is about how long each request keeps its line busy. offset is added to every value.
	trip time.Duration
	// age is how far each read is dated back.
	age      time.Duration
	offset   float64
	dead     map[int]bool
	linkDown bool
	// While fieldStopped is set, the station's machine and its clock stand still. It has lost fieldLost so far.
	fieldStopped bool
	fieldLost    time.Duration
	// downBy is added to the link's delay on the way to the station.
	downBy time.Duration

	points       []*sensor.OnDemand
	requests     []source.Request
	busy         map[int]bool
	freeAt       map[source.Line]clock.Time
	reads        int
	longestQueue time.Duration
}

type event struct {
	at clock.Time
	do func()
}

// newMeters spreads the meters over that many lines. Nothing may ask about the other rows.
func newMeters(t *testing.T, lines int, trip time.Duration, otherRows ...string) *meters {
	csv := "id,station,quantity,min,max,max_rate,read,meter,source\n"
	for i := range meterCount * pointsEach {
		meter := i / pointsEach
		csv += fmt.Sprintf("p%03d,yard,level,0,100,%v,on_demand,%d,modbus://gateway%d/holding/%d?type=float32&unit=%d\n",
			i, rate, meter, meter%lines, i%pointsEach*2, meter+1)
	}
	csv += strings.Join(otherRows, "\n")
	m := &meters{
		t: t, random: rand.New(rand.NewPCG(1, 1)), catalog: query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(csv)))),
		logged: &breach.Ledger{}, replies: map[uint64]*api.Reply{}, trip: trip, dead: map[int]bool{}, busy: map[int]bool{}, freeAt: map[source.Line]clock.Time{},
	}
	m.node = testtool.MustGet(New(0, Config{Self: 1, Grid: Prepare(m.catalog, 1, nil), Out: m}))
	self, list := replica.Identity{Server: 1, Start: 1}, replica.List{Index: 1, Servers: []int{1}}
	m.node.SetMembers(0, Members{Generation: 1, Founders: list, Voters: list, Starts: []replica.Identity{self}, Self: self, Founder: true})
	m.host = station.NewHost(station.Config{Stations: []string{"yard"}, Servers: 1, Driver: m, Uplink: m, Seed: 1})
	m.node.LinkUp(0, 1)
	m.pass(3 * time.Second)
	return m
}

// value rises and falls in a triangle, in step for all points, so that their errors add up.
func (m *meters) value(point int, at clock.Time) float64 {
	return m.offset + 20 + float64(point)/4 + rate*math.Abs(math.Mod(at.Sub(0).Seconds()+100, 100)-50)
}

func (m *meters) after(d time.Duration, do func()) {
	at := m.now.Add(d)
	i, _ := slices.BinarySearchFunc(m.events, at+1, func(e event, at clock.Time) int { return cmp.Compare(e.at, at) })
	m.events = slices.Insert(m.events, i, event{at, do})
}

func (m *meters) fieldNow() clock.Time { return m.now.Add(-m.fieldLost) }

// inField is after, for what must wait until the station's machine runs.
func (m *meters) inField(d time.Duration, do func()) {
	m.after(d, func() {
		if m.fieldStopped {
			m.inField(1, do)
		} else {
			do()
		}
	})
}

func (m *meters) pass(d time.Duration) {
	for end := m.now.Add(d); m.now < end; {
		if m.now = m.now.Add(2 * time.Millisecond); m.fieldStopped {
			m.fieldLost += 2 * time.Millisecond
		}
		for len(m.events) > 0 && m.events[0].at <= m.now {
			e := m.events[0]
			m.events = m.events[1:]
			e.do()
		}
		if !m.fieldStopped {
			m.host.Tick(m.fieldNow())
		}
		m.node.Tick(m.now)
	}
}

// ask waits for the reply, and checks that it holds the live value at its instant.
func (m *meters) ask(text string, accuracy float64, deadline time.Duration) *api.Reply {
	m.t.Helper()
	return m.request(api.Request{Query: text, Accuracy: api.Within(accuracy), DeadlineMs: int(deadline.Milliseconds()), Explain: true})
}

func (m *meters) request(request api.Request) *api.Reply {
	m.t.Helper()
	m.tickets++
	text, deadline := request.Query, time.Duration(request.DeadlineMs)*time.Millisecond
	sent := m.now
	m.node.Ask(m.now, m.tickets, Ask{Request: request, Left: deadline * 9 / 10})
	for m.replies[m.tickets] == nil {
		if m.pass(time.Millisecond); m.now.Sub(sent) > deadline {
			m.t.Fatalf("no reply to %s", text)
		}
	}
	reply := m.replies[m.tickets]
	instant := clock.Time(reply.InstantMs) * clock.Time(time.Millisecond)
	for _, x := range reply.Explain {
		point, _ := m.catalog.Inventory().Find(x.Sensor)
		if live := m.value(int(point), instant); m.offset == 0 && (live < x.Low || live > x.High || instant < sent) {
			m.t.Fatalf("at %v, %s is %v, and not in [%v, %v]", instant.Sub(0), x.Sensor, live, x.Low, x.High)
		}
	}
	return reply
}

// repeat asks at even gaps, and returns how many were refused and the reads a minute.
func (m *meters) repeat(times int, gap time.Duration, text string, accuracy float64, deadline time.Duration) (refused int, readsPerMinute float64) {
	m.t.Helper()
	before := m.reads
	for range times {
		next := m.now.Add(gap)
		if m.ask(text, accuracy, deadline).Status != api.Answer {
			refused++
		}
		m.pass(next.Sub(m.now))
	}
	return refused, float64(m.reads-before) / (time.Duration(times) * gap).Minutes()
}

func (m *meters) readsDuring(d time.Duration) int {
	before := m.reads
	m.pass(d)
	return m.reads - before
}

func (m *meters) Enrol(_ int, sensorList []wire.Spec, _ []int) {
	m.points, m.requests = nil, source.Group(sensorList)
	for _, spec := range sensorList {
		m.points = append(m.points, sensor.NewOnDemand(spec))
	}
}

func (m *meters) Command(_ int, c *wire.Command) {
	meter := int(c.Sensor) / pointsEach
	if m.busy[meter] {
		return
	}
	points, request, trip := m.points, m.requests[meter], m.trip+m.trip*time.Duration(meter)/500
	asked := max(m.now, m.freeAt[request.Line])
	m.reads, m.longestQueue = m.reads+1, max(m.longestQueue, asked.Sub(m.now))
	m.busy[meter], m.freeAt[request.Line] = true, asked.Add(trip)
	lost := m.fieldLost
	m.inField(asked.Add(trip).Sub(m.now), func() {
		if m.busy[meter] = false; m.dead[meter] {
			return
		}
		earliest := asked.Add(-request.Period - m.age)
		shown := []clock.Time{earliest, m.now}[m.random.IntN(2)]
		for _, i := range request.Sensors {
			report := points[i].Report(uint16(i), earliest.Add(-lost).Sample(wire.LiveSample), m.value(i, shown))
			if len(points) == len(m.points) { // A driver drops the reads of a list that it has replaced.
				m.host.Read(m.fieldNow(), 0, report, trip)
			}
		}
	})
}

func (m *meters) Send(_ int, up *wire.Up) {
	if !m.linkDown {
		m.after(linkDelay, func() { m.node.FromField(m.now, m.now, 1, up) })
	}
}

func (m *meters) ToField(_ uint64, down *wire.Down) {
	if !m.linkDown {
		m.inField(linkDelay+m.downBy, func() { m.host.Receive(m.fieldNow(), 0, down) })
	}
}

func (m *meters) LastTurn(int, uint16) clock.Time         { return m.fieldNow() }
func (*meters) Sampling(_ int, now clock.Time) clock.Time { return now }
func (m *meters) Reply(ticket uint64, r *api.Reply)       { m.replies[ticket] = r }
func (*meters) Redial(int)                                {}
func (*meters) ToPeer(int, *Message)                      {}
func (m *meters) Amend(a *breach.Amendment) bool {
	m.logged = m.logged.Amended(a)
	m.node.SetLedger(m.logged)
	return true
}

func (*meters) Renew(uint64)                {}
func (*meters) Resolve(*Grid, string, bool) {}
func (*meters) Using(*Grid)                 {}
func (*meters) Alarm(_, _ string)           {}
func (*meters) Fallback(uint64, *api.Reply) {}
func (*meters) LinksChanged(_, _ []string)  {}
