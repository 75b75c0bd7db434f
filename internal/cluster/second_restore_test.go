package cluster

import (
	"testing"
	"time"
)

func TestLaterRestoreDoesNotMakeARebuildARehearsal(t *testing.T) {
	for _, second := range []string{"lost", "another"} {
		w := newWorld(t, 1, 3)
		forEach(w, (*host).start)
		w.settle(10 * time.Second)
		const saved, turnedUp = 1, 2
		for _, from := range []Origin{{Clusters: []string{"lost"}, Group: saved}, {Clusters: []string{second}, Group: turnedUp}} {
			check(w.call(time.Second, func(done func(error)) { w.leader().member.Restore(nil, from, done) }))
		}
		witness := w.leader().member.Witness()
		if witness.IsOfRehearsal(turnedUp) {
			t.Errorf("after a restore of %q, lost disks that started since the rebuild may serve", second)
		}
		if !witness.IsOfRehearsal(saved) {
			t.Errorf("after a restore of %q, a site that ran through both rehearsals must stop", second)
		}
	}
}
