package cluster

import (
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/lineage"
)

func TestLaterRestoreDoesNotMakeARebuildARehearsal(t *testing.T) {
	for _, second := range []string{"lost", "another"} {
		w := newWorld(t, 1, 3)
		forEach(w, (*host).start)
		w.settle(10 * time.Second)
		restore := func(cluster string) (during lineage.Range) {
			m := w.leader().member
			began := m.unixMs()
			check(w.call(time.Second, func(done func(error)) { m.Restore(nil, []string{cluster}, done) }))
			w.run(2 * time.Second)
			return lineage.Range{Above: began - 1, Below: m.unixMs()}
		}
		first, later := restore("lost"), restore(second)
		witness := w.leader().member.Witness()
		if witness.IsOfRehearsal("lost", later) {
			t.Errorf("after a restore of %q, lost disks that started since the rebuild may serve", second)
		}
		if !witness.IsOfRehearsal("lost", lineage.Range{Above: first.Above, Below: later.Below}) {
			t.Errorf("after a restore of %q, a site that ran through both rehearsals must stop", second)
		}
	}
}
