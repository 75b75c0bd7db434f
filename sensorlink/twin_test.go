package sensorlink

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	steps  = flag.Int("steps", 40_000, "how many steps the C and Go devices take together")
	cFlags = flag.String("cflags", "", "more flags for the C compiler, such as -fsanitize=address,undefined")
)

// script plays a station that looks inside the Go device, so that most of what it sends matters.
type script struct {
	*rand.Rand
	device *Device
	now    time.Duration
	value  float64
	age    time.Duration
}

func oneOf[T any](s *script, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *script) datagram() []byte {
	d := s.device
	m := sensorwire.Message{Kind: sensorwire.Orders, Session: d.session, Clock: d.StationTime(s.now).Milliseconds() + oneOf[int64](s, -500, 0, 0, 9)}
	switch {
	case s.IntN(3) > 0:
		return nil
	case !d.linked:
		m = sensorwire.Message{Kind: sensorwire.Setup, Session: s.Uint32(), Nonce: d.config.Nonce, Clock: s.Int64N(1e6) - 1e5, Free: s.IntN(2) == 0}
		for range oneOf(s, 1, 1, 3, sensorwire.MaxPoints) {
			m.Points = append(m.Points, sensorwire.Point{
				Name: fmt.Sprint("p", s.IntN(oneOf(s, 2, 30))), Period: oneOf[int64](s, 100, 100, 250), Heartbeat: 300, Skip: s.IntN(2) == 0,
				Max: 100, Step: oneOf(s, 5, 5, 0.2, math.Inf(1), math.Inf(1)), Deadband: oneOf[float32](s, 0, 0, 0, 0.3),
			})
		}
	case s.IntN(150) == 0:
		m.Kind = sensorwire.Reset
	case s.IntN(4) == 0:
		m.Ask = &sensorwire.Ask{Every: oneOf[int64](s, 0, 100, 700), For: s.Int64N(3000)}
	}
	for i := range d.points {
		if p := &d.points[i]; s.IntN(12) == 0 {
			m.Probes = append(m.Probes, sensorwire.Probe{Point: uint8(i), Through: p.next - s.Int64N(2), Back: uint8(s.IntN(sensorwire.History))})
		} else {
			m.Bands = append(m.Bands, sensorwire.Band{Point: uint8(i), Number: 2*p.reports + s.Uint32N(3), Empty: s.IntN(9) == 0, Promise: s.promise(p.next - oneOf[int64](s, 0, 1, 1, 3, 70))})
		}
	}
	datagram := m.Append(nil)
	if s.IntN(20) == 0 {
		datagram[s.IntN(len(datagram))] ^= 1 << s.IntN(8)
	} else if s.IntN(50) == 0 {
		datagram = datagram[:s.IntN(len(datagram))]
	}
	return datagram
}

func (s *script) promise(start int64) wire.Promise {
	middle := math.Round(s.value*10) / 10
	return wire.Promise{
		Start: start, PushUntil: start + s.Int64N(9), Lo: middle - oneOf(s, 0, 0.7, 9*s.Float64()), Hi: middle + oneOf(s, 0, 3.1),
		Slope: oneOf(s, 0, s.Float32()-0.5), Ramp: oneOf(s, 0, uint8(s.Uint32())), Beat: wire.Beat{Every: uint8(s.IntN(4)), At: 1}, Ease: oneOf(s, 0, s.Float32()),
		Grain: wire.Grain{Units: oneOf[uint16](s, 0, 1, 25), Places: 2}, Fringe: [2]uint8{uint8(s.IntN(8)), uint8(s.IntN(8))}, Pattern: oneOf(s, 0, 0, 0, wire.Pattern(s.Uint32())),
	}
}

// nextValue is often on an end of a band, or one bit beyond it.
func (s *script) nextValue() float64 {
	if points := s.device.points; len(points) > 0 && points[0].holds && points[0].next >= points[0].band.Start {
		band := points[0].band.At(points[0].next)
		return oneOf(s, band.Lo, band.Hi, band.Lo, band.Hi, math.Nextafter(band.Lo, -1e9), math.Nextafter(band.Hi, 1e9))
	} else if s.IntN(30) == 0 {
		return oneOf(s, math.NaN(), math.Inf(1), -3, 101, 250.5, 20)
	}
	return oneOf(s, 50, 50.1, 50.25, 50+s.Float64())
}

func TestCDeviceSendsWhatTheGoDeviceDoes(t *testing.T) {
	testtool.Program(t, "cc")
	twin := filepath.Join(t.TempDir(), "twin")
	build := strings.Fields("-std=c99 -O2 -Wall -Wextra -Wconversion -Werror -pedantic testdata/twin.c c/bracket_sensor.c -lm " + *cFlags)
	if out, err := exec.CommandContext(t.Context(), "cc", append(build, "-o", twin)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s := &script{Rand: rand.New(rand.NewPCG(1, 0))}
	s.device = testtool.MustGet(NewDevice(Config{Name: "twin", KeepAlive: 5 * time.Second, Nonce: 7, Read: func(string) (float64, time.Duration) { return s.value, s.age }}))
	var input strings.Builder
	want, held := make([]string, *steps), 0
	for i := range want {
		if s.now += time.Duration(s.IntN(100)) * time.Millisecond; s.IntN(300) == 0 {
			s.now += 6 * time.Second
		}
		datagram := s.datagram()
		s.device.Receive(s.now, datagram)
		s.value, s.age = s.nextValue(), time.Duration(s.IntN(302))*time.Millisecond
		fmt.Fprintf(&input, "%d %d %d x%x\n", s.now.Milliseconds(), math.Float64bits(s.value), s.age.Milliseconds(), datagram)
		for sent := s.device.Next(s.now); sent != nil; sent = s.device.Next(s.now) {
			if m := testtool.MustGet(sensorwire.Parse(sent)); len(m.Signals) > 0 && m.Signals[0].Holds {
				held++
			}
			want[i] += fmt.Sprintf("%x ", sent)
		}
		if s.device.Wake(s.now) == 0 {
			t.Fatalf("step %d: the device has nothing to send, and will not sleep", i)
		}
		want[i] += fmt.Sprint(s.device.Wake(s.now).Milliseconds(), s.device.Unanswered())
	}
	play := exec.CommandContext(t.Context(), twin)
	play.Stdin = strings.NewReader(input.String())
	out, err := play.CombinedOutput()
	got := strings.Split(string(out), "\n")
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("step %d: C sent\n%s\nand Go\n%s", i, got[i], want[i])
		}
	}
	if err != nil || held < *steps/100 {
		t.Errorf("the C device ended with %v, and bands held %d times", err, held)
	}
}

func FuzzDevice(f *testing.F) {
	setup := sensorwire.Message{Kind: sensorwire.Setup, Session: 1, Points: []sensorwire.Point{{Name: "p", Period: 100, Max: 100, Step: 5}}}
	orders := sensorwire.Message{
		Kind: sensorwire.Orders, Session: 1, Probes: []sensorwire.Probe{{Through: 1}}, Ask: &sensorwire.Ask{Every: 100, For: 900},
		Bands: []sensorwire.Band{{Number: 2, Promise: wire.Promise{Hi: 70, Slope: 1, Grain: wire.Grain{Units: 1}}}},
	}
	f.Add(setup.Append(nil), orders.Append(nil), orders.Append(nil))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		d := testtool.MustGet(NewDevice(Config{Name: "d", Read: func(string) (float64, time.Duration) { return 50, 0 }}))
		for i, datagram := range [][]byte{first, second, third, nil} {
			now := time.Duration(i) * 110 * time.Millisecond
			d.Receive(now, datagram)
			for n, sent := 0, d.Next(now); sent != nil; n, sent = n+1, d.Next(now) {
				if _, err := sensorwire.Parse(sent); err != nil || n > sensorwire.MaxPoints {
					t.Fatalf("datagram %d is %x: %v", n, sent, err)
				}
			}
		}
	})
}
