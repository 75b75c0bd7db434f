package server

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/server/rpc"
)

func TestLeaderTakesFewLargeCallsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, outcomes := newCalls(t.Context()), make(chan *envelope, 4)
		c.send = func(_ int, e *envelope) { outcomes <- e }
		c.perform = func(context.Context, *rpc.Call) *rpc.Outcome {
			time.Sleep(time.Second)
			return &rpc.Outcome{Status: http.StatusOK}
		}
		for range 2 { // The room comes back.
			sizes := []int{maxPieces + 1, 2, 1}
			for id, pieces := range sizes {
				c.receive(2, &envelope{ID: uint64(id), Call: new(rpc.Call), Body: make([][]byte, pieces)})
			}
			for range sizes {
				if e := <-outcomes; (e.Outcome.Status == http.StatusOK) == (e.ID == 1) {
					t.Errorf("the call of %d pieces got %d", sizes[e.ID], e.Outcome.Status)
				}
			}
			synctest.Wait()
		}
	})
}
