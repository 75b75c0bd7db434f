package wire

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"

	"halden.example/bracket/internal/testkit/linktest"
	"halden.example/bracket/internal/testkit/testtool"
)

func manyReports(random *rand.Rand) Frames {
	var frames Frames
	for len(frames) == 0 || !frames[0].flat {
		frames = append(frames, *filled[Frame](random)).Flattened()
	}
	return frames
}

func TestEveryFieldSurvivesFlattening(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		sent := manyReports(random)
		for i := range sent {
			if reports := sent[i].Reports; len(reports) > 0 && i%2 == 0 {
				reports[0].Skipped = random.Uint64()
			}
		}
		var got Frames
		data := testtool.MustGet(sent.MarshalMsg(nil))
		if rest, err := got.UnmarshalMsg(data); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, sent) {
			t.Fatalf("sent\n%+v\nand got\n%+v: %v", sent, got, err)
		}
		if _, err := got.readPacked(data); err == nil {
			t.Fatal("a server of level 1 would take them without their reports")
		}
		if _, err := got.UnmarshalMsg(data[:random.IntN(len(data))]); err == nil {
			t.Fatal("a part was read as the whole")
		}
	}
}

func TestRecordedConnectionsIncludeFlattenedFrames(t *testing.T) {
	const file = "testdata/links/flat.bin"
	report := Report{
		Sensor: 3, Seq: 4, Pushed: true, Sample: 5, Values: []float64{6.5, math.Inf(1)}, Skipped: 2, Margin: 7,
		Promise: Promise{Number: 8, Start: 9, PushUntil: 10, Lo: 11, Hi: 12, Slope: 13, Shrink: 14, Pattern: 15, Grain: Grain{16, 1}, Fringe: [2]uint8{17, 18}, Ramp: 19, Beat: Beat{21, 20}, Ease: 22},
		Profile: Profile{Level: 23.1, Slope: 24, Noise: 25, Wander: 26, Drift: 27, Jumps: 28, Jump: 29, Moves: 30, Grain: Grain{31, 2}, Young: true, LevelPair: LevelPair{-32, 33, 34, 35, 36}},
	}
	want := Frames{{Station: "a", Seq: 1, Reports: []Report{report, {Sensor: 1, Seq: 2, RateBroken: true, Values: []float64{3}}}, flat: true}}
	data := testtool.MustGet(want.MarshalMsg(nil))
	if _, err := os.Stat(file); err != nil && linktest.Recording() {
		testtool.Must(t, os.WriteFile(file, data, 0o644))
	}
	var got Frames
	recorded := testtool.MustGet(os.ReadFile(file))
	if _, err := got.UnmarshalMsg(recorded); err != nil || !reflect.DeepEqual(got, want) || !bytes.Equal(data, recorded) {
		t.Errorf("%x reads as %+v (%v), and is now written as %x", recorded, got, err, data)
	}
}

func FuzzFlattenedFrames(f *testing.F) {
	f.Add(testtool.MustGet(manyReports(rand.New(rand.NewPCG(1, 1))).MarshalMsg(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var frames, again Frames
		if _, err := frames.UnmarshalMsg(data); err != nil {
			return
		}
		if _, err := again.UnmarshalMsg(testtool.MustGet(frames.MarshalMsg(nil))); err != nil || len(again) != len(frames) {
			t.Errorf("%+v cannot be passed on: %v", frames, err)
		}
	})
}

// BenchmarkPassingReports codes 32 usual reports for another server, and reads them there.
func BenchmarkPassingReports(b *testing.B) {
	frames, signal := Frames{{Station: "a", Seq: 1}}, &wanderer{random: rand.New(rand.NewPCG(1, 1))}
	for sensor := range uint16(32) {
		report, _ := signal.contact(sensor, 100, false)
		frames[0].Reports = append(frames[0].Reports, report)
	}
	for name, sent := range map[string]Frames{"packed": frames, "flat": frames.Flattened()} {
		b.Run(name, func(b *testing.B) {
			var data []byte
			for b.Loop() {
				data = testtool.MustGet(sent.MarshalMsg(data[:0]))
				testtool.MustGet(new(Frames).UnmarshalMsg(data))
			}
			b.ReportMetric(float64(len(data))/32, "bytes/report")
		})
	}
}
