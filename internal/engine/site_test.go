package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/policy"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

const perStation = 12

// site is an engine whose stations have each vouched for narrow promises, a tenth of the way into a long sample.
type site struct {
	*Engine
	now, worked clock.Time
	values      []float64
	replies     []*api.Reply
	orders      []wire.Order
}

func (s *site) Reply(_ Origin, r *api.Reply) { s.replies = append(s.replies, r) }
func (s *site) Orders(_ Route, d *wire.Down) { s.orders = append(s.orders, d.Orders...) }
func (s *site) Confirm()                     { s.Confirmed(clock.Never) }
func (s *site) Version() uint64              { return 1 }
func (s *site) Alarm(_, _ string)            {}

// stopwatch makes every round, and every look at one, take the same time.
func (s *site) stopwatch() clock.Time {
	s.worked = s.worked.Add(100 * time.Microsecond)
	return s.worked
}

const samplePeriod = time.Hour

func newSite(t testing.TB, stations int) *site {
	t.Helper()
	sensors := make([]inventory.Sensor, stations*perStation)
	for i := range sensors {
		sensors[i] = inventory.Sensor{
			ID: fmt.Sprintf("t%07d", i), Station: fmt.Sprintf("s%06d", i/perStation), Quantity: "temperature",
			Limits: interval.Interval{Lo: -40, Hi: 180}, Period: samplePeriod, MaxRate: 0.5, Cost: 1, Latency: 10 * time.Millisecond,
		}
	}
	inv, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	maker, err := policy.Find("adaptive")
	if err != nil {
		t.Fatal(err)
	}
	s, random := &site{now: clock.Time(samplePeriod / 10)}, rand.New(rand.NewPCG(1, 1))
	s.Engine = New(s.now, Config{Grid: NewGrid(query.NewCatalog(inv)), Policy: maker, Term: 1, Out: s, Stopwatch: s.stopwatch, Links: func() int { return 1 }})
	for n := range stations {
		f := s.frame(n)
		f.Snapshot, f.Digest, f.Incarnation, f.Vouch = true, s.Grid.digests[n], 1, &wire.Vouch{}
		for i := range uint16(perStation) {
			v := 60 + 15*random.NormFloat64()
			s.values = append(s.values, v)
			f.Promises = append(f.Promises, wire.Standing{Sensor: i, Seq: 1, Promise: wire.Promise{Number: 2, Lo: v - 0.01, Hi: v + 0.01}})
		}
		s.hear(f)
	}
	return s
}

func (s *site) frame(station int) wire.Frame {
	return wire.Frame{Station: s.store.Inventory.Stations[station].Name, Seq: s.links[station].seq + 1, Echo: s.now, Sampling: s.now}
}

func (s *site) hear(f wire.Frame) {
	s.Frames(s.now, s.now, Route{}, &wire.Up{Session: 1, Frames: []wire.Frame{f}})
	s.takeInFrames(s.now)
}

func (s *site) ask(text string, accuracy float64) { s.askWithin(text, accuracy, 200*time.Millisecond) }

func (s *site) askWithin(text string, accuracy float64, deadline time.Duration) {
	request := api.Request{Query: text, Accuracy: api.Within(accuracy), DeadlineMs: int(deadline.Milliseconds())}
	s.Ask(s.now, Origin{}, &Ask{Request: request, Left: deadline - 35*time.Millisecond})
}

func (s *site) pass(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.now = s.now.Add(time.Millisecond)
		s.Heard(s.now, 1)
		s.Tick(s.now)
	}
}

// answer asks, and lets time pass until the reply.
func (s *site) answer(text string, accuracy float64) *api.Reply {
	s.replies = nil
	for s.ask(text, accuracy); len(s.replies) == 0; {
		s.pass(time.Millisecond)
	}
	return s.replies[0]
}
