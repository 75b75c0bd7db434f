package hub

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// bench is a hub, its host, and the path of a device that has the key of holder.
type bench struct {
	*Hub
	holder       string
	sent         []*sensorwire.Message
	samples      []station.Sampled
	signals      []wire.Signal
	reports      []*wire.Report
	warnings     []error
	stopped      int
	broken, kept bool
	due          [sensorwire.MaxPoints]clock.Time
	vouches      station.Vouches
}

const noon, period = clock.Time(100 * time.Minute), time.Hour

func newBench(points int) *bench {
	return newBenchOf(slices.Repeat([]time.Duration{period}, points)...)
}

func newBenchOf(periods ...time.Duration) *bench {
	b := &bench{holder: "d"}
	b.Hub = New(Config{Stations: 1, Host: b, Warn: func(cause error) { b.warnings = append(b.warnings, cause) }})
	var list []wire.Spec
	for i, period := range periods {
		list = append(list, wire.Spec{Min: -math.Pi, Max: math.Pi, Period: period, MaxRate: 1, Source: fmt.Sprintf("sensor://d/%032d?heartbeat_ms=604800000", i)})
	}
	b.Enrol(noon, 0, list, slices.Repeat([]int{-1}, len(list)))
	b.say(sensorwire.Message{Kind: sensorwire.Hello, Device: "d", KeepAlive: 1000})
	return b
}

func (b *bench) say(m sensorwire.Message) { b.Receive(noon, b, m.Append(nil)) }

func (b *bench) news(behind time.Duration) sensorwire.Message {
	return sensorwire.Message{Kind: sensorwire.News, Session: b.sent[0].Session, Clock: noon.Add(-behind).Sample(ms), Signals: []sensorwire.Signal{{}}}
}

func (b *bench) Send(datagram []byte) {
	b.sent = append(b.sent, testtool.MustGet(sensorwire.Parse(datagram)))
}

func (b *bench) Sampled(_ clock.Time, _ int, _ uint16, news station.Sampled) {
	b.samples = append(b.samples, news)
}
func (b *bench) SpeaksFor(device string) bool { return device == b.holder }
func (b *bench) Stops() int                   { return b.stopped }
func (b *bench) Signal(_ clock.Time, _ int, _ uint16, s wire.Signal) {
	b.signals = append(b.signals, s)
}
func (b *bench) Report(_ clock.Time, _ int, r *wire.Report)               { b.reports = append(b.reports, r) }
func (*bench) Outside(clock.Time, int, uint16, int64, float64) bool       { return true }
func (*bench) Trip(clock.Time, int, uint16, time.Duration)                {}
func (b *bench) Expect(_ clock.Time, _ int, sensor uint16, at clock.Time) { b.due[sensor] = at }
func (*bench) Withdraw(clock.Time, int, uint16)                           {}
func (b *bench) BreakRate(clock.Time, int, uint16)                        { b.broken = true }
func (b *bench) BreakIsKept(int, uint16) bool                             { return b.kept }
func (*bench) Within(clock.Time, int, uint16, station.Within)             {}
func (*bench) Compares(int, uint16) bool                                  { return false }
func (b *bench) Vouches(int) station.Vouches                              { return b.vouches }

func TestNewsCountsOnlyFromItsOwnDeviceAndWhileTheClocksAgree(t *testing.T) {
	for name, spoil := range map[string]func(*bench){
		"":                             func(*bench) {},
		"another device's key":         func(b *bench) { b.holder = "other" },
		"a stop of this clock":         func(b *bench) { b.stopped++ },
		"news from the future":         func(b *bench) { b.say(b.news(-time.Second)) },
		"news from before the session": func(b *bench) { b.say(b.news(time.Minute)) },
		"a later start's hello":        func(b *bench) { b.say(sensorwire.Message{Kind: sensorwire.Hello, Device: "d", Nonce: 1}) },
		"an edit of its sensors":       func(b *bench) { b.Enrol(noon, 0, nil, nil) },
	} {
		b := newBench(1)
		spoil(b)
		b.say(b.news(ms))
		if counted, reset := len(b.samples) > 0, b.sent[len(b.sent)-1].Kind == sensorwire.Reset; counted != (name == "") || reset == counted {
			t.Errorf("after %q, the samples are %v, and the last datagram is %+v", name, b.samples, b.sent[len(b.sent)-1])
		}
	}
}

// Otherwise the station would wait for ever for a band whose report was lost.
func TestSignalOfABandThatNeverCameEndsThePromise(t *testing.T) {
	b := newBench(1)
	b.stations[0].points[0].band = sensorwire.Band{Number: 2, Promise: wire.Promise{Number: 1}}
	news := b.news(ms)
	news.Signals[0] = sensorwire.Signal{Band: 4, Holds: true}
	if b.say(news); len(b.signals) != 1 || b.signals[0].Promise != 0 {
		t.Errorf("the host was told %+v", b.signals)
	}
}

func TestHelloUnderAnothersKeyEndsNoSession(t *testing.T) {
	b := newBench(1)
	b.holder = "other"
	b.say(sensorwire.Message{Kind: sensorwire.Hello, Device: "d", Nonce: 1})
	b.holder = "d"
	if b.say(b.news(ms)); len(b.samples) != 1 || len(b.sent) != 1 || len(b.warnings) != 1 {
		t.Errorf("got samples %v, datagrams %v and warnings %v", b.samples, b.sent, b.warnings)
	}
}

func TestLargestSetupFitsADatagramAndMorePointsAreNamed(t *testing.T) {
	b := newBench(sensorwire.MaxPoints + 1)
	if len(b.sent[0].Points) != sensorwire.MaxPoints || len(b.warnings) != 1 || !strings.Contains(b.warnings[0].Error(), "already has 16 points") {
		t.Errorf("got %+v and %v", b.sent[0], b.warnings)
	}
}

func TestPeriodThatASetupCannotGiveShowsOnlyExcursions(t *testing.T) {
	for period, fits := range map[time.Duration]bool{167 * ms: true, time.Second / 6: false} {
		for value, outside := range map[float64]bool{1: false, 7: true} {
			b := newBenchOf(period)
			news := b.news(0)
			news.Reports = []sensorwire.Report{{Number: 1, Values: []float64{value}}}
			b.say(news)
			if got := b.reports[0].Values; slices.Contains(got, value) != (fits || outside) || (len(b.warnings) == 0) != fits {
				t.Errorf("with a period of %v, %v was told as %v, with warnings %v", period, value, got, b.warnings)
			}
		}
	}
}

func FuzzHub(f *testing.F) {
	news := newBench(2).news(ms)
	news.Reports = []sensorwire.Report{{Point: 1, Number: 1, Urgent: true, Jump: 7, Values: []float64{1, 2.5}}, {Number: 1, Reply: true, Values: []float64{math.NaN()}}}
	f.Add(news.Append(nil), news.Append(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench(2)
		for _, datagram := range [][]byte{first, second} {
			b.Command(noon, 0, &wire.Command{Probe: true, Through: 1, Terms: wire.Terms{Rule: wire.Priced, Price: 1, PushFor: 9}})
			b.Receive(noon, b, datagram)
			b.Tick(noon)
		}
		b.Tick(noon.Add(time.Second))
		for _, s := range b.samples {
			if s.Late < 0 || s.Earlier < 0 || s.Early < 0 || clock.StartOf(s.Sample, period).Add(s.Late) > noon {
				t.Errorf("the host was told %+v", s)
			}
		}
	})
}
