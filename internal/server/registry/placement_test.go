package registry

import (
	"reflect"
	"testing"

	"halden.example/bracket/internal/engine/placement"
)

func TestPlacementIsKeptBesideTheRevisions(t *testing.T) {
	fail := func(err error) { t.Error(err) }
	r, copied := open(t, fail), open(t, fail)
	first := &placement.Table{Revision: 1, Era: 7, Partitions: []placement.Replicas{{Generation: 8, Seats: []placement.Seat{{Server: 2}}}}}
	r.Apply(EncodePlacement(first))
	r.Apply(EncodePlacement(&placement.Table{Revision: 1, Era: 9}))
	copied.Restore(r.Snapshot())
	if s := copied.State(); !reflect.DeepEqual(s.Placement, first) || s.Revision != 0 {
		t.Errorf("revision %d has %+v", s.Revision, s.Placement)
	}
}
