package httpapi

import (
	"net/http"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
)

// wokenEngine learns what a witness has to say only when it is asked for a barrier.
type wokenEngine struct {
	Engine
	status  node.Status
	witness func(*clock.Watch)
}

func (e *wokenEngine) Status() *node.Status { return &e.status }
func (e *wokenEngine) WantBarrier()         { e.witness(&e.status.Watch) }

func (e *wokenEngine) NextStatus() <-chan struct{} {
	next := make(chan struct{})
	time.AfterFunc(time.Millisecond, func() { close(next) })
	return next
}

func TestClockShowsAPauseToACallerThatStoodStillWithIt(t *testing.T) {
	running, stuck := newHandler(t, nil)
	config, engine := running.Config, &wokenEngine{Engine: stuck, status: *stuck.Status()}
	config.Engine, engine.status.BarrierAt = engine, -clock.Never
	h := New(config)
	read := func(want int, witness func(*clock.Watch)) (c api.Clock) {
		t.Helper()
		engine.witness = witness
		if got := exchange(t, h, "GET /v1/clock", "", &c); got != want {
			t.Fatalf("status %d, want %d", got, want)
		}
		return c
	}
	before := read(http.StatusOK, func(w *clock.Watch) { w.Until.At = clock.Now() })
	after := read(http.StatusOK, func(w *clock.Watch) { w.Until.At, w.Lost = clock.Now(), time.Hour })
	if after.Name != before.Name || after.Micros-before.Micros < time.Hour.Microseconds() {
		t.Errorf("after an hour's pause, %+v follows %+v", after, before)
	}
	if anew := read(http.StatusOK, func(w *clock.Watch) { w.Until.At, w.Since = clock.Now(), clock.Now() }); anew.Name == before.Name {
		t.Error("the name outlasts a time that no witness spans")
	}
	read(http.StatusServiceUnavailable, func(*clock.Watch) {})

	engine.status.Alone, engine.status.Watch = true, clock.Watch{}
	h = New(config)
	if other := read(http.StatusOK, nil); other.Name == before.Name {
		t.Error("two servers' clocks have one name")
	}
}
