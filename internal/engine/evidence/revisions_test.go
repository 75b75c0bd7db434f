package evidence

import (
	"math"
	"testing"
)

func TestOnlyChangesToTheirOwnSensorsOrWholeStationConcernReaders(t *testing.T) {
	for _, first := range []uint32{5, math.MaxUint32} {
		s := &Store{revisions: []uint32{first}, revisedWhole: []wholeRevisions{{first, first}}, revised: []uint32{first, first - 2, first - 3}}
		s.reviseOne(0, 2)
		if !s.Unchanged(0, []int32{0, 1}, first, true) || s.Unchanged(0, []int32{1, 2}, first, false) || !s.Unchanged(0, []int32{2}, first+1, true) {
			t.Errorf("from revision %d, a change to one sensor is misjudged", first)
		}
		if s.reviseAwaited(0); s.Unchanged(0, []int32{0}, first+1, true) || !s.Unchanged(0, []int32{0}, first+1, false) {
			t.Errorf("from revision %d, a reply is misjudged", first)
		}
		if s.revise(0); s.Unchanged(0, []int32{0}, first+1, false) {
			t.Errorf("from revision %d, a change to the station is missed", first)
		}
	}
}
