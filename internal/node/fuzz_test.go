package node

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// interrogate checks that whatever the rogue has said, every reply is on time and allows for the honest reading.
func (l *leader) interrogate(t *testing.T) {
	t.Helper()
	// The aggregate lies in these ranges, wherever the rogue's sensor stands.
	for _, c := range []struct {
		query  string
		lo, hi float64
	}{{"sum(load)", 30, 130}, {"min(load)", 0, 30}, {"max(load)", 30, 100}, {"count(load > 20)", 1, 2}} {
		l.tickets++
		l.Ask(l.now, l.tickets, Ask{Request: api.Request{Query: c.query, Accuracy: api.Within(0.5), DeadlineMs: 50, Explain: true}, Left: 40 * time.Millisecond})
		l.pass(41 * time.Millisecond)
		reply := l.replies[l.tickets]
		if _, err := json.Marshal(reply); err != nil || reply == nil {
			t.Fatalf("%s got %+v: %v", c.query, reply, err)
		}
		if !(reply.Low <= reply.High && reply.Low <= c.hi && reply.High >= c.lo) {
			t.Fatalf("%s got %+v", c.query, reply)
		}
		for _, x := range reply.Explain {
			if !(x.Low <= x.High && (0 <= x.Low && x.High <= 100 || slices.Equal(reply.OutOfRange, []string{x.Sensor}) && x.Sensor == "rogue")) {
				t.Fatalf("%s rests on %+v", c.query, x)
			}
		}
	}
}

// rogueFrame is a valid frame that uses every part of the format.
func (l *leader) rogueFrame() wire.Frame {
	f, promise := l.frame("rogue", 2), wire.Promise{Number: 2, Start: 9, Lo: 0, Hi: 9}
	f.Snapshot, f.VouchEvery, f.Resent = true, time.Second, []uint16{0}
	f.Reports = []wire.Report{{Seq: 1, Pushed: true, Sample: 9, Values: []float64{1, 0}, Promise: promise, Profile: wire.Profile{Least: 1, Ratio: 2}}}
	f.Promises, f.Health = []wire.Standing{{Seq: 1, Promise: promise}}, []wire.Health{{Lag: time.Millisecond, OutOfRange: new(50.0)}}
	f.Vouch = &wire.Vouch{Through: l.now, Behind: []wire.Behind{{Through: 9}}}
	return f
}

// withstand gives the leader a rogue's frames among questions, so that they meet both demand and evidence.
func (l *leader) withstand(t *testing.T, frames ...wire.Frame) {
	t.Helper()
	l.interrogate(t)
	for _, f := range frames {
		if f.Station != "honest" { // The field link lets a station speak only for itself.
			l.hear(f)
		}
	}
	l.interrogate(t)
	l.pass(time.Second)
	l.interrogate(t)
}

func FuzzFieldMessage(f *testing.F) {
	valid, err := (&wire.Up{Session: session, Frames: []wire.Frame{newLeader(f).rogueFrame()}}).MarshalMsg(nil)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Add(valid[:len(valid)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		var up wire.Up
		if _, err := up.UnmarshalMsg(data); err == nil {
			newLeader(t).withstand(t, up.Frames...)
		}
	})
}

// numbers lists every number in v, however deep, apart from a profile's rungs.
func numbers(v reflect.Value) (all []reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		return numbers(v.Elem())
	case reflect.Struct:
		for _, field := range v.Fields() {
			all = append(all, numbers(field)...)
		}
	case reflect.Slice, reflect.Array:
		return numbers(v.Index(v.Len() - 1))
	case reflect.String, reflect.Bool:
	default:
		all = append(all, v)
	}
	return all
}

func TestExtremeNumbersInAFrameHarmNoOtherSensor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	floats := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, -math.MaxFloat64, 5e-324, -1, 0}
	ints := []int64{math.MaxInt64, math.MinInt64, math.MinInt64 + 10, 1<<62 - 1, -1 << 62, 1 << 32, 1 << 31, -1, 0}
	for range 1500 {
		l := newLeader(t)
		f := l.rogueFrame()
		all := numbers(reflect.ValueOf(&f))
		for range 1 + random.IntN(3) {
			switch v, n := all[random.IntN(len(all))], ints[random.IntN(len(ints))]; {
			case v.CanFloat():
				v.SetFloat(floats[random.IntN(len(floats))])
			case v.CanInt():
				v.SetInt(n)
			default:
				v.SetUint(uint64(n))
			}
		}
		l.withstand(t, f)
	}
}

func TestIncarnationFromTheFutureDoesNotShutAStationOut(t *testing.T) {
	l := newLeader(t)
	forged, honest := l.rogueFrame(), l.rogueFrame()
	forged.Incarnation, honest.Seq = math.MaxUint64, 3
	l.hear(forged, honest)
	if pushes := l.Report(l.now).Pushes; pushes != 1 || l.Report(l.now).StationsSynced != 2 {
		t.Errorf("%d pushes were taken", pushes)
	}
	honest.Seq++
	if l.hear(honest); l.Report(l.now).Pushes != 2 {
		t.Error("the station's next snapshot was ignored")
	}
}

func TestPeerMessageWithMissingPartsIsIgnored(t *testing.T) {
	l := newLeader(t)
	l.FromPeer(l.now, 2, &Message{Asks: make([]Forwarded, 1), Replies: make([]Returned, 1), Ups: make([]RelayedUp, 1), Downs: make([]RelayedDown, 1)})
	l.interrogate(t)
}

func TestProcessCannotDrawAwayTheOrdersOfAnothersSession(t *testing.T) {
	l := newLeader(t)
	l.LinkUp(l.now, 2)
	l.FromField(l.now, l.now, 2, &wire.Up{Session: session, Key: l.lead.sessions.keyOf(session + 1), Seek: true})
	l.Ask(l.now, 1, Ask{Request: api.Request{Query: `max(load{id="honest"})`, Accuracy: api.Within(0), DeadlineMs: 50}, Left: 40 * time.Millisecond})
	if l.pass(41 * time.Millisecond); l.replies[1].Status != api.Answer {
		t.Errorf("got %+v", l.replies[1])
	}
}

func TestMalformedBriefingsChangeNothing(t *testing.T) {
	l := newLeader(t)
	dossier := l.engine().Dossier(l.now, 1)
	dossier.Evidence.Sensors = slices.Repeat(dossier.Evidence.Sensors, 3)
	l.Follow(l.now, 2)
	l.FromHandover(l.now, l.now, 2, &Handover{Briefing: &Briefing{ID: 1, Seq: 1, Dossiers: []engine.Dossier{dossier}, Sessions: &Sessions{}}})
	if l.lead != nil || len(l.understudy.inherited) > 0 {
		t.Errorf("the follower took over, or inherited %v", l.understudy.inherited)
	}
}
