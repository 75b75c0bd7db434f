package span

import (
	"testing"

	"halden.example/bracket/internal/deal"
	"halden.example/bracket/internal/query"
)

func TestOnlyANewerReportOfTheRoundsInventoryIsTaken(t *testing.T) {
	s := &share{lanePart: &lanePart{Part: query.Part{Question: &query.Question{InventoryVersion: 1}, Groups: []int32{0}}}, replicas: []replica{{server: 1}}}
	s.present = &s.replicas[0]
	for _, c := range []struct {
		number, version uint64
		taken           bool
	}{{2, 1, true}, {1, 1, false}, {3, 2, false}} {
		if s.take(0, 1, &deal.Message{Report: &deal.Report{Number: c.number, InventoryVersion: c.version, Groups: make([]deal.Group, 1)}}) != c.taken {
			t.Errorf("%+v does not hold", c)
		}
	}
}
