package httpapi

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
)

// pausedEngine ended its last turn at turnedAt.
type pausedEngine struct {
	*stuckEngine
	turnedAt atomic.Int64
	turned   chan struct{}
}

func (e *pausedEngine) NextStatus() <-chan struct{} { return e.turned }

func (e *pausedEngine) Status() *node.Status {
	status := *e.stuckEngine.Status()
	status.At = clock.Time(e.turnedAt.Load())
	return &status
}

func TestHealthCheckWaitsForAnEngineThatStandsStill(t *testing.T) {
	for _, c := range []struct {
		stillFor, runsAfter, want time.Duration
		ready                     bool
	}{{5 * ms, time.Hour, 0, true}, {20 * ms, 95 * ms, 95 * ms, true}, {20 * ms, time.Hour, 380 * ms, false}} {
		for method, path := range map[string]string{http.MethodGet: "/readyz", http.MethodPost: "/v1/stream"} {
			h, stuck := newHandler(t, nil)
			inVirtualTime(t, func(t *testing.T) {
				engine, began := &pausedEngine{stuckEngine: stuck, turned: make(chan struct{})}, time.Now()
				engine.turnedAt.Store(int64(clock.Now().Add(-c.stillFor)))
				h.Engine = engine
				h.limitBy(h.Resolver.Limiter)
				defer time.AfterFunc(c.runsAfter, func() {
					engine.turnedAt.Store(int64(clock.Now()))
					close(engine.turned)
				}).Stop()
				said := serve(t.Context(), h, method, path, "1 0\n")
				if took := time.Since(began); took != c.want || strings.Contains(said, "error") == c.ready {
					t.Errorf("%+v: %s said %q after %v", c, path, said, took)
				}
			})
		}
	}
}

func TestHealthCheckOnAStreamTellsTheLoad(t *testing.T) {
	h, _ := newHandler(t, nil)
	if said := serve(t.Context(), h, http.MethodPost, "/v1/stream", "1 0\n"); said != `1 200 {"load":35}`+"\n" {
		t.Errorf("it said %q", said)
	}
}
