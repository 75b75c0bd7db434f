package record

import (
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestWitnessMakesAGapOfAnEarlierStop(t *testing.T) {
	const lostAfter = 1 // The servers ran on other disks after this start.
	for _, c := range []struct {
		starts, neverReady int
	}{{3, -1}, {5, -1}, {5, lostAfter + 1}, {mostStops + 5, -1}} {
		dir := t.TempDir()
		var l *Log
		var stops *Stops
		var lostMs int64
		var known uint64
		for start := range c.starts {
			l = testtool.MustGet(Open(dir, 1<<20))
			if stops = l.Stops(); start != c.neverReady {
				epoch := uint64(start+1) * 100
				stops.Hear(lineage.Skipped{Cluster: "site", Group: epoch, Epochs: lineage.Range{Above: known, Below: epoch}}, nil)
				known = epoch
			}
			testtool.Must(t, stops.Save())
			if start < c.starts-1 {
				stop(t, l)
			}
			if start == lostAfter {
				time.Sleep(2 * time.Millisecond)
				lostMs = time.Now().UnixMilli()
				time.Sleep(2 * time.Millisecond)
			}
		}
		damagedBy := func(w lineage.Witness) bool {
			stops.Hear(lineage.Skipped{}, []lineage.Witness{w})
			_, coverage := l.Search(t.Context(), Filter{FromMs: lostMs, UntilMs: lostMs}, 1)
			return coverage.Damaged
		}
		if damagedBy(lineage.Witness{Cluster: "site", Group: known, Epoch: known}) || damagedBy(lineage.Witness{Cluster: "other", Group: 1, Epoch: 250}) {
			t.Errorf("%+v: a witness of no lost run makes a gap", c)
		}
		if !damagedBy(lineage.Witness{Cluster: "site", Group: 1, Epoch: 250}) {
			t.Errorf("%+v: the lost run is no gap", c)
		}
	}
}
