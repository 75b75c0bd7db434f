package gateway

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// flood has a hundred other links each bring one message of so many reports.
func (r *recorder) flood(reports int) {
	for number := uint64(100); number < 200; number++ {
		r.LinkUp(r.now, number)
		frame := wire.Frame{Station: "a", Reports: make([]wire.Report, reports)}
		r.Receive(r.now, r.now, number, &wire.Up{Process: number, Move: 1, Frames: []wire.Frame{frame}})
	}
}

func TestReportsCountTowardsTheGapAlthoughTheyShareTheirMessages(t *testing.T) {
	for reports, crowded := range map[int]bool{0: false, 100: true} {
		r := newRecorder(t)
		if r.flood(reports); (r.Gap(r.now) > 0) != crowded {
			t.Errorf("with %d reports in each message, the gap is %v", reports, r.Gap(r.now))
		}
	}
}

func TestOrdersWaitForTheGapUnlessTheyAnswerAFrame(t *testing.T) {
	r := newRecorder(t)
	frame := wire.Frame{Station: "a", Incarnation: 1, Seq: 1, Snapshot: true, Digest: r.store.Station(0).WantedDigest}
	r.say(1, frame)
	r.arrivedAt(r.self)
	r.Flush(r.now, r.now)
	r.flood(100)
	clear(r.sent)
	r.orderFor(0).VouchNow = true
	if r.Flush(r.now, r.now); len(r.orders()) > 0 {
		t.Fatalf("%+v left within the gap", r.orders())
	}
	frame.Seq++
	r.say(1, frame)
	r.arrivedAt(r.self)
	if r.Flush(r.now, r.now); len(r.orders()) != 1 || !r.orders()[0].VouchNow || r.orders()[0].Ack != 2 {
		t.Errorf("the frame was answered with %+v", r.orders())
	}
}

func TestProcessThatKeepsItsGatewaysGapIsNotCalledAway(t *testing.T) {
	const gap = 100 * time.Millisecond
	r := newRecorder(t)
	r.say(1)
	r.arrivedAt(2)
	process := r.store.Processes[0]
	process.AnswerDue, process.Gap = r.now, gap
	for late, calls := range []int{0, 0, 1} {
		clear(r.sent)
		if r.Call(r.now.Add(time.Duration(late)*gap), clock.Never, []int{r.self, 2}); len(r.sent[1]) != calls {
			t.Errorf("%d gaps late, it was called %d times", late, len(r.sent[1]))
		}
	}
}
