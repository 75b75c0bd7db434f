package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"halden.example/bracket/api"
)

// Both meters jump by 50 in every sample, and their difference never moves. Two replies could be 50 out.
func TestADifferenceIsOfOneInstant(t *testing.T) {
	s := newScene(t, loneMeters(2, 0, func(i, second int) float64 { return float64(30 - 20*i + 50*(second%2)) })...)
	for s.wait(0.3); s.Now().Seconds() < 12; s.wait(0.37) {
		if reply := s.ask(`sum(load{id="m0"}) - sum(load{id="m1"})`, 1); reply.Status != api.Answer || reply.Low < 19 || reply.High > 21 {
			t.Fatalf("at %v: got %+v", s.Now(), reply)
		}
	}
}

func TestAVerdictOnScaledSumsIsExact(t *testing.T) {
	s := newScene(t, meter{id: "a", station: "s", reads: steady(3)}, meter{id: "b", station: "s", reads: steady(0.1)})
	s.wait(0.3)
	s.expectVerdict(`0.1 * sum(load{id="a"}) > 0.3`, api.No) // The floats' product is 0.30000000000000004.
	s.expectVerdict(`0.1 * sum(load{id="a"}) >= 0.3`, api.Yes)
	s.expectVerdict(`0.1 * sum(load{id="a"}) - 3 * sum(load{id="b"}) < 0`, api.No)
	s.expectVerdict(`0.1 * sum(load{id="a"}) - 3 * sum(load{id="b"}) <= 0`, api.Yes)
}

func TestADeadSensorWidensADifferenceDownwards(t *testing.T) {
	s := withDeadMeter(t)
	const net = `sum(load{station="east"}) - 0.5 * sum(load{station="west"})`
	s.expectVerdict(net+" > 55", api.Yes)
	if reply := s.ask(net, 1); reply.Low < 59 || reply.Low > 60 || reply.High < 110 || reply.High > 111 || !slices.Equal(reply.Blockers, []string{"dead"}) {
		t.Errorf("got %+v", reply)
	}
	if reply := s.ask(`sum(load) - sum(load{station="west"})`, 1); reply.Status != api.Answer || reply.Sensors != 2 {
		t.Errorf("with the dead one cancelled, got %+v", reply)
	}
	reply := s.request(api.Request{Query: "count(load < 40 or > 90)", Accuracy: api.Within(1), List: true})
	if got := fmt.Sprint(reply.Certain, reply.Possible); got != "[low] [dead]" {
		t.Errorf("outside the range are %s", got)
	}
}

// Ten meters count a hundred times as much as the other ten, whose whole range fits the accuracy.
func TestOnlyTheSensorsThatWeighAreContacted(t *testing.T) {
	s := sceneOf(t, 1, loneMeters(20, 0, jumping(100))...)
	for s.wait(0.3); s.Now().Seconds() < 40; s.wait(0.9) {
		reply := s.ask(`sum(load{id=~"m\\d"}) - 0.01 * sum(load{id=~"m1\\d"})`, 15)
		light := slices.IndexFunc(reply.Explain, func(e api.Explanation) bool { return len(e.Sensor) == 3 && e.Probed })
		if reply.Status != api.Answer || light >= 0 && s.Now().Seconds() > 10 {
			t.Fatalf("at %v: got %+v", s.Now(), reply)
		}
	}
}

// A question costs the same in any unit only if promises are priced by their sensors' weights.
func TestScalingAQuestionAndItsAccuracyAlikeCostsNothing(t *testing.T) {
	cost := func(factor float64) float64 {
		s := sceneOf(t, 1, loneMeters(20, 0, func(i, second int) float64 {
			return 50 + 10*math.Sin(float64(i*second)/40) + math.Sin(float64(i+second*second))
		})...)
		for s.wait(0.3); s.Now().Seconds() < 60; s.wait(0.9) {
			s.ask(fmt.Sprint(factor, " * sum(load)"), factor*150)
		}
		return s.Totals().SensorCost
	}
	plain := cost(1)
	for _, factor := range []float64{1.0 / 16, 16} {
		if scaled := cost(factor); math.Abs(scaled-plain) > plain/10 {
			t.Errorf("the sum costs %v, and %v times it costs %v", plain, factor, scaled)
		}
	}
}
