package standing

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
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

func TestAServerSaysWhetherItMayYetRecordARound(t *testing.T) {
	r := newRoom(t, 30)
	owes := func(askedBy clock.Time) bool {
		return slices.ContainsFunc(r.questions, func(q api.Standing) bool { return r.schedulers[1].MayYetRecord(q.Name, askedBy) })
	}
	r.reply = no
	r.run(8 * time.Second)
	cutAt := r.clock(1)
	r.cut = func(_, to int) bool { return to == 1 }
	r.run(time.Second)
	if !owes(cutAt.Add(time.Second/2)) || owes(cutAt.Add(-time.Second)) {
		t.Error("it does not owe just the noes that it asked while it heard nobody")
	}
	healedAt := r.clock(1)
	r.cut = nil
	r.run(10 * time.Second)
	if owes(healedAt) {
		t.Error("back with the others, it still owes one")
	}
}
