package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

type ownClock struct{ Driver }

func (ownClock) Sampling(_ int, now clock.Time) clock.Time { return now }

func atMs(ms int64) clock.Time { return clock.StartOf(ms, time.Millisecond) }

// linkedFrom has one linked sensor, with a period of 1 s, whose first sample was 20 ms late.
func linkedFrom(sample int64) *Host {
	h := NewHost(Config{Stations: []string{"s"}, Driver: ownClock{}})
	h.stations[0].enrol(&wire.SensorList{Sensors: []wire.Spec{{Period: time.Second, Source: "sensor://d/p"}}}, 0, false)
	h.Trip(atMs(1000*sample+20), 0, 0, 20*time.Millisecond)
	h.Sampled(atMs(1000*sample+20), 0, 0, Sampled{Sample: sample, Late: 20 * time.Millisecond, First: true})
	return h
}

func TestUnheardSamplesKeepTheirLatenessAndTheNextDoNotInheritIt(t *testing.T) {
	h := linkedFrom(1)
	h.Sampled(atMs(9020), 0, 0, Sampled{Sample: 9, Late: 20 * time.Millisecond, Earlier: 900 * time.Millisecond})
	for ms, want := range map[int64]int64{8850: 7, 9100: 9, 10100: 10} {
		if oldest, known := h.stations[0].members[0].lateness.Oldest(atMs(ms)); !known || oldest.Sample(time.Second) != want {
			t.Errorf("at %d ms, the oldest sample is of %v, and should be %d", ms, oldest.Sub(0), want)
		}
	}
}

// A device tells of a late sample for up to 20 s. Its history would soon be too short for a query that had to allow for that.
func TestUnheardSamplesAreNoLaterThanTheGapInWhichTheyLie(t *testing.T) {
	h := linkedFrom(20)
	h.Sampled(atMs(23_020), 0, 0, Sampled{Sample: 23, Late: 20 * time.Millisecond, Earlier: 15 * time.Second})
	if oldest, known := h.stations[0].members[0].lateness.Oldest(atMs(23_019)); !known || oldest.Sample(time.Second) != 20 {
		t.Errorf("just before sample 23 was taken, the oldest is of %v, and should be 20", oldest.Sub(0))
	}
}

func TestRequestForTheTimeProvesAStop(t *testing.T) {
	y := newYard()
	down := status(y.inUse)
	down.Sent, down.Orders = y.now, []wire.Order{{Station: "s", Ack: y.stations[0].sent}}
	y.Receive(y.now, y.inUse, down)
	before, ask := y.Stops(), status(y.inUse)
	ask.Sent, ask.AskClock = y.now.Add(time.Second), true
	if y.Receive(y.now, y.inUse, ask); y.Stops() == before {
		t.Error("the station has missed it")
	}
}

func TestIdleStationShowsAStopThatCanVoidItsSamples(t *testing.T) {
	for source, shows := range map[string]bool{"sensor://d/p": true, "feed://m": true, "modbus://meter": false} {
		for _, stop := range []time.Duration{0, time.Second} {
			y := newYard()
			meter := wire.Spec{ID: "m", Max: 100, Period: time.Minute, Source: source}
			y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
			y.Tick(y.now)
			for _, lost := range []time.Duration{0, 0, stop} {
				y.frames()
				down := status(y.inUse)
				down.Sent, down.Orders = y.now.Add(lost), []wire.Order{{Station: "s", Ack: y.stations[0].sent}}
				y.Receive(y.now, y.inUse, down)
				y.pass(100 * time.Millisecond)
			}
			if sent := y.frames(); (len(sent) > 0) != (shows && stop > 0) {
				t.Errorf("with %s and a stop of %v, it sent %+v", source, stop, sent)
			}
		}
	}
}
