package gateway

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const key = 77

// recorder is one gateway, with link 1 up, and what it has put out.
type recorder struct {
	*Gateway
	now   clock.Time
	sent  map[uint64][]*wire.Down
	ahead []uint64
}

func newRecorder(t *testing.T) *recorder {
	r := &recorder{Gateway: newSite(t, stations{"a": 1}).servers[0].Gateway, now: clock.Time(time.Second), sent: map[uint64][]*wire.Down{}}
	r.out = r
	r.LinkUp(r.now, 1)
	return r
}

func (r *recorder) ToField(link uint64, d *wire.Down) { r.sent[link] = append(r.sent[link], d) }
func (r *recorder) FieldAhead(generation uint64)      { r.ahead = append(r.ahead, generation) }
func (*recorder) Confirm()                            {}
func (*recorder) Alarm(_, _ string)                   {}

func (r *recorder) say(link uint64, frames ...wire.Frame) {
	r.Receive(r.now, r.now, link, &wire.Up{Generation: 1, Process: key, Move: 1, Echo: r.now, Frames: frames})
}

func (r *recorder) orders() (all []wire.Order) {
	for _, down := range r.sent[1] {
		all = append(all, down.Orders...)
	}
	return all
}

// arrivedAt has the process's messages applied as if they had come through that server.
func (r *recorder) arrivedAt(server int) {
	sealed := evidence.Moment{Earliest: r.now, Latest: r.now}
	r.store.Take(r.now, server, sealed, &evidence.Batch{Arrivals: r.Arrivals(r.now)}, r)
}

func TestOnlyMessagesThatCanBeUsedArePassedOn(t *testing.T) {
	for name, spoil := range map[string]func(*recorder, *wire.Up){
		"":                           func(*recorder, *wire.Up) {},
		"of another generation":      func(_ *recorder, up *wire.Up) { up.Generation++ },
		"on a spare link":            func(_ *recorder, up *wire.Up) { up.Move = 0 },
		"of another process":         func(_ *recorder, up *wire.Up) { up.Process++ },
		"that echoes the future":     func(_ *recorder, up *wire.Up) { up.Echo++ },
		"held for less than no time": func(_ *recorder, up *wire.Up) { up.Held-- },
		"at a server that is alone":  func(r *recorder, _ *wire.Up) { r.SetState(r.now, false, false) },
	} {
		r := newRecorder(t)
		r.say(1)
		up := &wire.Up{Generation: 1, Process: key, Move: 1, Echo: r.now}
		spoil(r, up)
		if r.Receive(r.now, r.now, 1, up); (len(r.Arrivals(r.now)) == 2) != (name == "") {
			t.Errorf("a message %s is treated wrongly", name)
		}
	}
}

func TestOrdersFollowTheNewestConnectionOfAProcess(t *testing.T) {
	r := newRecorder(t)
	r.LinkUp(r.now, 2)
	r.say(2, wire.Frame{Station: "a", Incarnation: 1, Seq: 1, Snapshot: true, Digest: r.store.Station(0).WantedDigest})
	r.say(1)
	r.LinkDown(1)
	r.arrivedAt(r.self)
	if r.Flush(r.now, r.now); len(r.sent[2]) != 2 || r.sent[2][1].Orders[0].Ack != 1 {
		t.Errorf("the new connection got %+v", r.sent[2])
	}
}

func TestProcessOfALostServerIsCalledOnceInAWhile(t *testing.T) {
	r := newRecorder(t)
	r.say(1)
	r.arrivedAt(2)
	for now := r.now; now < r.now.Add(2*callAgain); now = now.Add(time.Millisecond) {
		r.Call(now, now, []int{r.self})
	}
	if calls := len(r.sent[1]) - 1; calls != 2 {
		t.Errorf("it was called %d times", calls)
	}
}

func TestProcessIsCalledForBeingLateOnlyOnceABarrierHasShownThat(t *testing.T) {
	r := newRecorder(t)
	r.say(1)
	r.arrivedAt(2)
	due, serving := r.now.Add(30*time.Millisecond), []int{r.self, 2}
	r.store.Processes[0].AnswerDue = due
	if r.Call(due.Add(lookEvery), due-1, serving); len(r.sent[1]) > 1 {
		t.Fatal("it was called while this server might only have been behind")
	}
	if r.Call(due.Add(2*lookEvery), due, serving); len(r.sent[1]) != 2 || !r.sent[1][1].Call {
		t.Errorf("it was sent %+v", r.sent[1])
	}
}

func TestServerThatIsCutOffAnswersAPingOnlyOnceItIsBackOrGivesUp(t *testing.T) {
	for _, back := range []bool{true, false} {
		r := newRecorder(t)
		r.SetCutOff(r.now, true)
		if r.Receive(r.now, r.now, 1, &wire.Up{Generation: 1, Process: key, Ping: true}); len(r.sent[1]) > 1 {
			t.Fatal("it answered")
		}
		r.SetState(r.now, back, back)
		if r.SetCutOff(r.now, !back); len(r.sent[1]) != 2 || r.sent[1][1].Serving != back {
			t.Errorf("it sent %+v", r.sent[1])
		}
	}
}

func TestGenerationThatOnlyTheFieldKnowsIsReportedAfterABarrier(t *testing.T) {
	r := newRecorder(t)
	r.Receive(r.now, r.now, 1, &wire.Up{Generation: 9, Process: key})
	if r.Flush(r.now, r.now-1); len(r.ahead) > 0 {
		t.Fatal("it was reported while this server might only have been behind")
	}
	if r.Flush(r.now, r.now); !slices.Equal(r.ahead, []uint64{9}) {
		t.Errorf("got %v", r.ahead)
	}
}
