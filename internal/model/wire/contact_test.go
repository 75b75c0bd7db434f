package wire

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestUsualPushAndItsAcknowledgementTakeUnderThirtyBytes(t *testing.T) {
	grain := Grain{Units: 1, Places: 2}
	report := Report{
		Sensor: 17, Seq: 300, Pushed: true, Sample: 1, Values: []float64{52.31, 52.47, 52.9},
		Promise: Promise{Number: 600, Start: 1, PushUntil: 121, Lo: 52.2, Hi: 53.58, Grain: grain, Fringe: [2]uint8{3, 5}, Ramp: 6},
		Profile: Profile{
			Level: Coarse(-0.02), Noise: Coarse(0.08), Wander: Coarse(0.2), Drift: Coarse(0.015),
			Jumps: Coarse(0.01), Jump: Coarse(4), Moves: Coarse(0.97), Grain: grain,
		},
	}
	var c Codec
	c.report(&report, new(stationState))
	c.command(&Command{Sensor: 17, Terms: Terms{Rule: Unchanged}}, new(stationState))
	if len(c.data) >= 30 {
		t.Errorf("they take %d", len(c.data))
	}
}

func TestThresholdsAndCutsCrossTheLinkExactly(t *testing.T) {
	sent := Terms{Rule: Priced, Extremes: []Extreme{{Cut: math.Inf(-1), Accuracy: 0.1}, {Max: true, Cut: -228.5, Accuracy: 1.0 / 3}}}
	for _, at := range []float64{math.Inf(-1), -1e300, math.Nextafter(0, -1), 0, math.Nextafter(0.3, 0), 0.3, math.Pi, 95, math.MaxFloat64} {
		sent.Marks = append(sent.Marks, Mark{At: at, Rate: 1})
	}
	var writer Codec
	var got Terms
	copied := sent
	writer.terms(&copied, new(sensorState))
	reader := Codec{coder: coder{reading: true, data: writer.data}}
	if reader.terms(&got, new(sensorState)); !reader.finished() || !reflect.DeepEqual(got, sent) {
		t.Errorf("sent %+v, and got %+v", sent, got)
	}
}

func TestShortenMovesALittleOneWayAndForgivesRounding(t *testing.T) {
	tenth := 0.1
	for _, c := range [][4]float64{{228.4321, 1, 1, 228.5}, {228.4321, -1, 0.1, 228.43}, {tenth + 0.2, 1, 1, 0.3}, {1e300, 1, 1, 1e300}, {math.Pi, 1, 0, math.Pi}} {
		if got := Shorten(c[0], c[1], c[2]); got != c[3] {
			t.Errorf("%v gave %v", c[:3], got)
		}
	}
}

func FuzzContact(f *testing.F) {
	random := rand.New(rand.NewPCG(5, 5))
	for range 20 {
		var c Codec
		c.report(filled[Report](random), new(stationState))
		c.command(filled[Command](random), new(stationState))
		f.Add(c.data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		again := func(data []byte) []byte {
			var report Report
			var command Command
			reader, writer := Codec{coder: coder{reading: true, data: data}}, Codec{}
			reader.report(&report, new(stationState))
			if reader.command(&command, new(stationState)); !reader.finished() {
				return nil
			}
			writer.report(&report, new(stationState))
			writer.command(&command, new(stationState))
			return writer.data
		}
		// A server passes on whatever it could read.
		if passed := again(data); passed != nil && again(passed) == nil {
			t.Errorf("%x was passed on as %x, which cannot be read", data, passed)
		}
	})
}
