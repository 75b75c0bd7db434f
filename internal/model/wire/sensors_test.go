package wire

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// wanderer makes the contacts of a sensor that moves in steps of 0.25, and now and then does something odd.
type wanderer struct {
	random *rand.Rand
	seq    uint32
	value  float64
}

func (w *wanderer) contact(sensor uint16, sample int64, odd bool) (Report, Command) {
	grain, near := Grain{Units: 25, Places: 2}, func(v float64) float32 { return Coarse(v * (1 + w.random.Float64()/4)) }
	w.seq++
	r := Report{Sensor: sensor, Seq: w.seq, Pushed: true, Sample: sample}
	for range RecentSamples {
		w.value += float64(w.random.IntN(7)-3) / 4
		r.Values = append(r.Values, w.value)
	}
	r.Profile = Profile{Slope: Fine(0.1 + w.random.Float64()/10), Noise: near(0.1), Wander: near(0.4), Drift: near(0.03), Jumps: near(0.01), Jump: near(4), Moves: near(0.7), Grain: grain}
	r.Promise = Promise{Number: 2 * w.seq, Start: sample, PushUntil: sample + 60, Lo: w.value - 1, Hi: w.value + 1.25, Slope: r.Profile.Slope, Grain: grain, Ramp: 3}
	c := Command{Sensor: sensor, Terms: Terms{Rule: Unchanged}}
	if odd {
		r.Values[w.random.IntN(RecentSamples)] = []float64{0.123456789, -1e300, 1e14, 0.1}[w.random.IntN(4)]
		r.Seq, r.Profile.Wander, r.Profile.Grain = w.random.Uint32(), w.random.Float32(), Grain{Units: 3, Places: uint8(w.random.IntN(20))}
		c.Offer, c.Terms = r.Promise, Terms{Rule: Priced, Price: Fine(w.random.Float64()), PushFor: w.random.Int64N(3)}
		for at := range 12 {
			if w.random.IntN(3) > 0 {
				c.Terms.Marks = append(c.Terms.Marks, Mark{At: float64(at), Rate: near(0.01)})
			}
		}
		c.Terms.Extremes = []Extreme{{Cut: w.value, Accuracy: 2, Rate: near(0.5), Volatility: near(3)}}
	}
	return r, c
}

// exchange sends 50 contacts with each of 20 sensors, checks that they arrive, and returns the mean bytes of one.
func exchange(t *testing.T, oddOneIn int) float64 {
	t.Helper()
	const sensors, rounds = 20, 50
	random, link, total := rand.New(rand.NewPCG(7, 7)), connect(t), 0
	var all [sensors]wanderer
	for i := range all {
		all[i] = wanderer{random, 300, float64(random.IntN(1000))}
	}
	for round := range int64(rounds) {
		frame, order := Frame{Station: "a", Seq: uint64(round + 1)}, Order{Station: "a", Ack: uint64(round + 1)}
		for _, i := range random.Perm(sensors) {
			r, c := all[i].contact(uint16(i), 10*round, random.IntN(oddOneIn) == 0)
			frame.Reports, order.Commands = append(frame.Reports, r), append(order.Commands, c)
		}
		up, upSize := link.up(&Up{Frames: []Frame{frame}})
		down, downSize := link.down(&Down{Orders: []Order{order}})
		if !reflect.DeepEqual(up.Frames[0], frame) || !reflect.DeepEqual(down.Orders[0], order) {
			t.Fatalf("sent %+v and %+v, and got %+v and %+v", frame, order, up, down)
		}
		total += upSize + downSize
	}
	return float64(total) / sensors / rounds
}

func TestRepeatedPushAndItsAcknowledgementTakeUnderTwentyBytes(t *testing.T) {
	if size := exchange(t, 1<<30); size >= 20 {
		t.Errorf("they take %.1f", size)
	}
}

func TestContactsAreExactWhateverCameBefore(t *testing.T) { exchange(t, 3) }

func TestLinkCarriesMoreSensorsThanItRemembers(t *testing.T) {
	const last = 1<<16 - 1
	link, w := connect(t), wanderer{random: rand.New(rand.NewPCG(8, 8))}
	for i := range 2 + maxContacted/last {
		r, _ := w.contact(last, 0, false)
		frame := Frame{Station: string(rune('a' + i)), Seq: 1, Reports: []Report{r, r}}
		if got, _ := link.up(&Up{Frames: []Frame{frame}}); !reflect.DeepEqual(got.Frames[0], frame) || link.server.Up.contacted > maxContacted {
			t.Fatalf("sent %+v, and got %+v, with %d sensors kept", frame, got, link.server.Up.contacted)
		}
	}
}

func TestSnapshotMakesRoomForItsSensorsOnce(t *testing.T) {
	snapshot := Frame{Station: "s", Snapshot: true, Promises: make([]Standing, 500)}
	for i := range snapshot.Promises {
		snapshot.Promises[i] = Standing{Sensor: uint16(i), Seq: 1}
	}
	up := &Up{Frames: []Frame{snapshot}}
	if allocations := testing.AllocsPerRun(5, func() { connect(t).up(up) }); allocations > 50 {
		t.Errorf("the two ends made %v allocations", allocations)
	}
}
