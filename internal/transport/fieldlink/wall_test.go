package fieldlink

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestServerThatKnowsTheTimeTellsItWithItsFirstMessage(t *testing.T) {
	hub, events, addr, _ := serve(t, "127.0.0.1:0", func(h *Hub) { h.knowsTime.Store(true) })
	began, dialled := time.Now().Truncate(time.Millisecond), clock.Now()
	links := Dial(t.Context(), []string{addr}, nil)
	events.expect(t, "up 1")
	hub.Send(1, &wire.Down{})
	if c := (<-links.Inbox()).Clock; c.Wall.Before(began) || c.Wall.After(time.Now()) || c.Asked < dialled || c.Heard < c.Asked {
		t.Errorf("it told %+v", c)
	}
	if c := preambleAt(wire.Supported()).told(dialled); !c.Wall.IsZero() {
		t.Errorf("one that says nothing told %+v", c)
	}
}
