package registry

import (
	"reflect"
	"slices"
	"testing"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPlacementIsKeptBesideTheRevisions(t *testing.T) {
	fail := func(err error) { t.Error(err) }
	r, copied := open(t, fail), open(t, fail)
	first := &placement.Table{Revision: 1, Era: 7, Partitions: []placement.Replicas{{Generation: 8, Seats: []placement.Seat{{Server: 2}}}}}
	r.Apply(r.State().EncodePlacement(first))
	r.Apply(r.State().EncodePlacement(&placement.Table{Revision: 1, Era: 9}))
	copied.Restore(r.Snapshot())
	if s := copied.State(); !reflect.DeepEqual(s.Placement, first) || s.Revision != 0 {
		t.Errorf("revision %d has %+v", s.Revision, s.Placement)
	}
}

func TestMoveIsAuditedOnceHoweverOftenItIsProposed(t *testing.T) {
	r := open(t, func(err error) { t.Error(err) })
	r.Apply(testtool.MustGet((&Change{Level: wire.Level2}).Encode()))
	move := placement.Move{Partition: 2, From: []int{1, 4, 5}, To: []int{1, 2, 3}, Rebuilt: true}
	next, before := &placement.Table{Revision: 1, Absent: []int{4}, History: placement.History{Latest: []placement.Move{move}, Moves: 1}}, r.State()
	r.Apply(before.EncodePlacement(next))
	r.Apply(before.EncodePlacement(next))
	want := []trail.Change{
		{Kind: trail.Server, Name: "4", Field: "absent", Old: "false", New: "true"},
		{Kind: trail.Partition, Name: "2", Field: "servers", Old: "1,4,5", New: "1,2,3"},
		{Kind: trail.Partition, Name: "2", Field: "rebuilt", New: "true"},
	}
	if entries := testtool.MustGet(r.State().Trail.Find(trail.Search{Limit: 10})).Entries; len(entries) != 1 || !slices.Equal(entries[0].Changes, want) {
		t.Errorf("got %+v", entries)
	}
}
