package server

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestACallEndsSoonAfterItOrItsOutcomeIsLost(t *testing.T) {
	const takes = 20 * time.Second
	for name, c := range map[string]struct {
		lose func(*envelope) bool
		want error
		by   time.Duration
	}{
		"nothing":     {func(*envelope) bool { return false }, nil, takes},
		"the call":    {func(e *envelope) bool { return e.Call != nil }, errCallLost, inquireEvery},
		"the outcome": {func(e *envelope) bool { return e.Outcome != nil }, errCallLost, takes + inquireEvery},
	} {
		synctest.Test(t, func(t *testing.T) {
			ends := []*calls{newCalls(t.Context()), newCalls(t.Context())}
			for from, end := range ends {
				end.send = func(to int, e *envelope) {
					if !c.lose(e) {
						ends[to].receive(from, e)
					}
				}
			}
			ends[1].perform = func(context.Context, *rpc.Call) *rpc.Outcome {
				time.Sleep(takes)
				return &rpc.Outcome{Status: http.StatusOK}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			began := time.Now()
			if _, err := ends[0].call(ctx, 1, new(rpc.Call)); !errors.Is(err, c.want) || time.Since(began) > c.by {
				t.Errorf("with %s lost, the call gave %v after %v, want %v by %v", name, err, time.Since(began), c.want, c.by)
			}
		})
	}
}

func TestACallEndsWhenItsCallerGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ends := []*calls{newCalls(t.Context()), newCalls(t.Context())}
		for from, end := range ends {
			end.send = func(to int, e *envelope) { ends[to].receive(from, e) }
		}
		ends[1].perform = func(ctx context.Context, _ *rpc.Call) *rpc.Outcome {
			<-ctx.Done()
			return new(rpc.Outcome)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := ends[0].call(ctx, 1, new(rpc.Call))
		if synctest.Wait(); err == nil || len(ends[1].slots) > 0 {
			t.Errorf("the call gave %v, and %d are still in hand", err, len(ends[1].slots))
		}
	})
}

// Taken for an inquiry, it would be answered with Lost, which cancels the call.
func TestEnvelopeOfALaterReleaseIsSkipped(t *testing.T) {
	c := newCalls(t.Context())
	c.send = func(_ int, e *envelope) { t.Errorf("it was answered with %+v", e) }
	c.receive(1, &envelope{ID: 7})
}

func TestLongCallArrivesWhole(t *testing.T) {
	call := rpc.Call{Name: "n", Body: bytes.Repeat([]byte("0123456"), bodyPiece/3)}
	var arrived envelope
	testtool.MustGet(arrived.UnmarshalMsg(testtool.MustGet(sealed(1, call).MarshalMsg(nil))))
	if got := arrived.opened(); got.Name != call.Name || !bytes.Equal(got.Body, call.Body) {
		t.Errorf("got %q with %d bytes", got.Name, len(got.Body))
	}
}
