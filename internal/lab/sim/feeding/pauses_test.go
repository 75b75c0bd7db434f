package feeding

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

// A paused process's clock runs on. It misses one turn, and a query comes just before it wakes.
func TestPauseAcrossATurnDoesNotStretchAHeartbeat(t *testing.T) {
	try(t, func(seed uint64) *world {
		w := newWorld(seed)
		for _, q := range w.quantities {
			q.onDemand, q.deadband, q.period, q.heartbeat = false, 0, time.Second, 1500*ms
		}
		switch seed % 3 {
		case 1:
			w.addBroker()
		case 2:
			w.device = newDevice(w)
		}
		w.nextGrid()
		w.startServer()
		for at := 3 * time.Second; at < 26*time.Second; at += 3 * time.Second {
			w.after(at, w.pauseAcrossATurn)
		}
		return w
	})
}

func (w *world) pauseAcrossATurn() {
	untilTurn := time.Second - w.machine.now().Sub(0)%time.Second
	length := untilTurn + w.between(600*ms, 990*ms)
	if until := w.now.Add(length); w.device != nil && w.IntN(2) == 0 {
		w.tracef("the device is paused, until %v", until.Sub(0))
		w.device.downUntil = until
	} else {
		w.tracef("pause, until %v", until.Sub(0))
		w.process.pausedUntil = until
	}
	w.after(length-w.between(20*ms, 200*ms), func() {
		w.ask(api.Request{Query: "sum(level)", Accuracy: api.Within(0), DeadlineMs: 1000})
	})
}
