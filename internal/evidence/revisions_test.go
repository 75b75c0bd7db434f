package evidence

import (
	"math"
	"testing"
)

func TestOnlyChangesToTheirOwnSensorsOrWholeStationConcernReaders(t *testing.T) {
	for _, first := range []uint32{5, math.MaxUint32} {
		s := &Store{Revisions: []uint32{first}, revisedAll: []uint32{first}, revised: []uint32{first, first - 2, first - 3}}
		s.reviseOne(0, 2)
		if !s.Unchanged(0, []int32{0, 1}, first) || s.Unchanged(0, []int32{1, 2}, first) || !s.Unchanged(0, []int32{2}, first+1) {
			t.Errorf("from revision %d, a change to one sensor is misjudged", first)
		}
		if s.revise(0); s.Unchanged(0, []int32{0}, first+1) {
			t.Errorf("from revision %d, a change to the station is missed", first)
		}
	}
}
