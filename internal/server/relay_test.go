package server

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shamaton/msgpack/v3"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// ordinaryMessage has a millisecond's worth of one follower's traffic at 30,000 queries a second.
func ordinaryMessage() *node.Message {
	m := new(node.Message)
	for ticket := range uint64(10) {
		m.Asks = append(m.Asks, node.Forwarded{Ticket: ticket, Ask: node.Ask{Request: totalLoad, Left: time.Second, Client: "scada"}})
		m.Replies = append(m.Replies, node.Returned{Ticket: ^ticket, Reply: &api.Reply{Status: api.Answer, Low: 0.1, High: 0.3, Unit: "kW"}})
	}
	return m
}

func throughTheWire[M any](tb testing.TB, m *M) *M {
	tb.Helper()
	data, err := msgpack.MarshalAsArray(m)
	got := new(M)
	if err == nil {
		err = msgpack.UnmarshalAsArray(data, got)
	}
	testtool.Must(tb, err)
	return got
}

func TestMessageSurvivesEncoding(t *testing.T) {
	m := ordinaryMessage()
	m.Replies[0].Reply.Reachable = &api.Reachable{Low: math.Nextafter(1, 2)}
	m.Replies[0].Reply.Explain = []api.Explanation{{Sensor: "a", Incarnation: 1 << 52, Seq: math.MaxUint32}}
	m.Ups = []node.RelayedUp{{Link: 3, Up: &wire.Up{Frames: []wire.Frame{
		{Echo: -5, Vouch: &wire.Vouch{}, Reports: []wire.Report{{Values: []float64{-1e-300}}}}, {Resent: []uint16{999}},
	}}}}
	m.Downs = []node.RelayedDown{{Down: &wire.Down{Orders: []wire.Order{{Roster: &wire.Roster{Sensors: []wire.Spec{{MaxRate: math.Inf(1)}}}}}}}}
	if got := throughTheWire(t, m); !reflect.DeepEqual(got, m) {
		t.Errorf("got %+v", got)
	}
}

func TestHandoverSurvivesEncoding(t *testing.T) {
	briefing := &node.Briefing{Sent: -5, Asks: []node.RoutedAsk{{Ask: node.Ask{Request: totalLoad}}}, Sessions: &node.Sessions{Secret: math.MaxUint64}}
	briefing.Dossiers = slices.Grow(briefing.Dossiers, 1)[:1]
	briefing.Dossiers[0].Evidence = evidence.Extract{Vouched: -clock.Never, Sensors: []evidence.SensorExtract{
		{Step: math.Inf(1), Promise: wire.Promise{Hi: math.Nextafter(1, 2)}, Profile: wire.Profile{Exits: [wire.Rungs]float32{3: 0.1}}},
	}}
	if h := (&node.Handover{Briefing: briefing}); !reflect.DeepEqual(throughTheWire(t, h), h) {
		t.Errorf("got %+v", throughTheWire(t, h).Briefing)
	}
}

func TestStrainedLeaderRefusesLowPriorityFirst(t *testing.T) {
	sensors, err := inventory.Read(strings.NewReader(sensorsCSV))
	testtool.Must(t, err)
	r := &relay{engine: newEngine(t.Context(), 1), courier: &courier[node.Message]{queue: make(chan outgoing[node.Message], 1)}}
	r.engine.catalog.Store(query.NewCatalog(sensors))
	r.engine.beat.Store(int64(clock.Now().Add(-20 * time.Second)))
	m := &node.Message{Asks: []node.Forwarded{
		{Ticket: 1, Ask: node.Ask{Request: totalLoad, Left: time.Minute, Priority: -1}},
		{Ticket: 2, Ask: node.Ask{Request: totalLoad, Left: time.Minute}},
	}}
	r.screen(2, m)
	if len(m.Asks) != 1 || m.Asks[0].Ticket != 2 {
		t.Fatalf("kept %+v", m.Asks)
	}
	if refused := (<-r.queue).message.Replies[0]; refused.Ticket != 1 || refused.Reply.Reason != api.Overloaded {
		t.Errorf("refused %+v", refused)
	}
}

func BenchmarkMessageEncoding(b *testing.B) {
	m := ordinaryMessage()
	for b.Loop() {
		throughTheWire(b, m)
	}
}
