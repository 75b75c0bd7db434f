package feeding

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

// A sensor jumps while its source is down, and its station takes it up afresh meanwhile.
func TestJumpIsFoundAcrossEditsMovesAndRestartsOfTheServer(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*seeds+2)/3; seed++ {
		w := newWorld(seed)
		if *seeds == 1 {
			w.trace = t.Output()
		}
		from := []string{"a feeder", "a broker", "a linked device"}[seed%3]
		between := []string{"an edit", "a move", "a move back", "a restart of the server"}[seed%4]
		if w.jumpAcross(from, between); len(w.faults) > 0 {
			t.Errorf("seed %d, with %s and %s: %s", seed, from, between, w.faults[0])
		}
	}
}

func (w *world) jumpAcross(from, between string) {
	q := w.quantities[0]
	for _, q := range w.quantities {
		q.onDemand, q.rated = false, true
	}
	switch from {
	case "a broker":
		w.addBroker()
	case "a linked device":
		w.device = newDevice(w)
	}
	if w.healed = true; between == "a move back" {
		q.station = 1
	}
	w.nextGrid()
	w.startServer()
	w.keepAsking(8)

	back := w.now.Add(3 * time.Second)
	for _, f := range w.feeders {
		f.silentUntil = back
	}
	for _, c := range w.process.connections {
		c.closed = true
	}
	if w.device != nil {
		w.device.restart(back)
	}
	w.pass(200 * ms)
	switch q.jumpedAt = w.now; between {
	case "an edit":
		q.lowest--
		w.node.Built(w.now, w.nextGrid())
	case "a restart of the server":
		w.startServer()
	default:
		w.move()
	}
	w.pass(10 * time.Second)
	if w.keepAsking(2); !q.foundBroken {
		w.failf("the rate of %s is still trusted", q.id)
	}
}

func (w *world) keepAsking(seconds int) {
	for range seconds {
		w.ask(api.Request{Query: "sum(level)", Accuracy: api.Within(0), DeadlineMs: 1000})
		w.pass(time.Second)
	}
}
