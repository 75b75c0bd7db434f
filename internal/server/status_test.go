package server

import (
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
)

func TestEngineThatStandsStillIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEngine(t.Context(), 1)
		e.ready.Store(true)
		e.voted.Store(true)
		e.sharedRevocations.Store(true)
		e.confirmed.Store(&node.Grid{Version: 2})
		e.tickedAt.Store(int64(clock.Now()))
		if !e.Ready() || !e.Confirms(2) || e.Confirms(1) {
			t.Error("just after a tick, it is not ready with the inventory that it has")
		}
		if time.Sleep(time.Second); e.Ready() || e.Confirms(2) {
			t.Error("after a second with no tick, it is still ready")
		}
	})
}
