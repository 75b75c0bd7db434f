package station

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// row is a yard of 100 stations, each of which pushes once in every turn.
type row struct {
	*yard
	// rationed counts the messages that said so.
	rationed int
}

func newRow() *row {
	y, names := &yard{}, make([]string, 100)
	for i := range names {
		names[i] = fmt.Sprint("s", i)
	}
	y.start(Config{Stations: names, Servers: 1, Driver: y, Uplink: y})
	y.Receive(0, 0, status(0))
	y.pass(time.Millisecond)
	welcome := status(0)
	for _, name := range names {
		list := &wire.SensorList{Sensors: []wire.Spec{{ID: name, Max: 10, Period: time.Hour}}}
		welcome.Orders = append(welcome.Orders, wire.Order{Station: name, Incarnation: firstIncarnation, SensorList: list})
	}
	y.Receive(y.now, 0, welcome)
	r := &row{yard: y}
	r.turn(func(int) time.Duration { return time.Millisecond }, false)
	return r
}

// turn answers the next message after its time in a queue, and returns the stations that spoke in it.
func (r *row) turn(queue func(frames int) time.Duration, full bool) (spoke []int) {
	for i := range r.stations {
		if s := &r.stations[i]; len(s.reports) == 0 {
			r.Report(r.now, i, &wire.Report{Seq: s.members[0].seq + 1, Pushed: true, Values: []float64{1}})
		}
	}
	r.pass(5 * time.Millisecond)
	if slices.ContainsFunc(r.sent, func(up *wire.Up) bool { return up.Rationed }) {
		r.rationed++
	}
	answer := status(0)
	for _, f := range r.frames() {
		spoke, answer.Orders = append(spoke, r.byName[f.Station]), append(answer.Orders, wire.Order{Station: f.Station, Ack: f.Seq})
	}
	answer.Gap, answer.Queue, answer.Full = 4*time.Millisecond, queue(len(spoke)), full
	r.now = r.now.Add(answer.Queue)
	r.Receive(r.now, 0, answer)
	return spoke
}

func perFrame(took time.Duration) func(int) time.Duration {
	return func(frames int) time.Duration { return time.Duration(frames) * took }
}

func TestFullLinkCarriesTheFirstStationsPromptlyAndTheOthersInTurn(t *testing.T) {
	r, link := newRow(), perFrame(4*time.Millisecond)
	for range 5 {
		r.turn(link, true)
	}
	turns := make([]int, 100)
	for range 60 {
		spoke := r.turn(link, true)
		if queue := link(len(spoke)); queue < wire.RationedQueue/2 || queue > wire.RationedQueue*3/2 {
			t.Fatalf("the queue is %v", queue)
		}
		for _, i := range spoke {
			turns[i]++
		}
	}
	if slices.Min(turns[:10]) < 60 || slices.Min(turns) == 0 || r.rationed == 0 {
		t.Errorf("the stations had %v turns, and the servers were told %d times", turns, r.rationed)
	}
	for range 5 {
		r.turn(perFrame(10*time.Microsecond), false)
	}
	if r.ration.bytes != 0 {
		t.Error("the ration outlasts the queue")
	}
}

func TestShortQueueLeavesNoStationOut(t *testing.T) {
	r := newRow()
	for range 10 {
		if spoke := r.turn(perFrame(2*time.Millisecond), false); len(spoke) < 100 {
			t.Fatalf("only %d spoke", len(spoke))
		}
	}
}

func TestDelayThatNoRationShortensIsLeftToTheServers(t *testing.T) {
	r, longer := newRow(), func(int) time.Duration { return 300 * time.Millisecond }
	for range 4 {
		r.turn(longer, true)
	}
	r.rationed = 0
	for range 10 {
		r.turn(longer, true)
	}
	if r.rationed > 0 {
		t.Error("the servers could never take it for the link's own")
	}
}

func TestRationIsLiftedIfLargerMessagesAddNoDelay(t *testing.T) {
	r, random := newRow(), rand.New(rand.NewPCG(1, 0))
	distant := func(int) time.Duration { return time.Duration(300+random.IntN(250)) * time.Millisecond }
	for turn := range 40 {
		if spoke := r.turn(distant, true); turn >= 10 && len(spoke) < 100 {
			t.Fatalf("only %d stations spoke in turn %d", len(spoke), turn)
		}
	}
	link := perFrame(40 * time.Millisecond)
	for range 3 {
		r.turn(link, true)
	}
	if spoke := r.turn(link, true); len(spoke) > 10 {
		t.Errorf("%d still spoke once the delay followed their number", len(spoke))
	}
}
