package standing

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestAServerThatHearsNobodyKnowsWhichNoesItMayOwe(t *testing.T) {
	r := newRoom(t, 300)
	r.reply = no
	r.run(8 * time.Second)
	cutAt := r.clock(1)
	r.cut = func(_, to int) bool { return to == 1 }
	r.run(time.Second)
	r.unready[1] = true
	r.run(time.Minute)
	if oldest := r.schedulers[1].OldestUnrecorded(); oldest.Sub(cutAt).Abs() > time.Second {
		t.Errorf("its oldest is %v after the cut", oldest.Sub(cutAt))
	}
	r.cut, r.unready[1], r.reply = nil, false, yes
	r.run(10 * time.Second)
	if oldest := r.schedulers[1].OldestUnrecorded(); oldest != clock.Never {
		t.Errorf("back with the others, it still owes one from %v after the cut", oldest.Sub(cutAt))
	}
}
