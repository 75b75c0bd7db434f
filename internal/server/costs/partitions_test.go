package costs

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/testkit/testtool"
)

// North is partition 1, on servers 1 and 2. South is partition 2, on the one of those that is not lost. Server 3 holds neither.
func TestAPartitionsCostIsChargedOnceWhereverTheRepliesWereMade(t *testing.T) {
	catalog := query.NewSiteCatalog(testtool.MustGet(spending().Catalog.Site().Moved(map[string]uint64{"north": 1, "south": 2})), 1, nil)
	north := PartSpending{1, Spending{Catalog: catalog.Slice(1), Pushes: []float32{20, 10}, Stations: []float32{6}}}
	south := PartSpending{2, Spending{Catalog: catalog.Slice(2), Pushes: []float32{30}, Stations: []float32{3}}}
	for lost := 1; lost <= 2; lost++ {
		servers := []*Accounts{{Self: 1}, {Self: 2}, {Self: 3}}
		held := map[int][]PartSpending{lost: {north}, 3 - lost: {north, south}}
		for stretch := int64(1); stretch < 40; stretch++ {
			if stretch == 10 {
				servers = slices.Delete(servers, lost-1, lost)
			}
			records := slices.Repeat([]record.Record{asked("sum(load)", 1)}, len(servers))
			var made []*Division
			for i, s := range servers {
				s.Hear(UsesOf(catalog, records[1:]))
				made = append(made, s.Charge(Spending{Catalog: catalog, Parts: held[s.Self], Stretch: stretch}, records[i:i+1])...)
			}
			for _, s := range servers {
				for _, d := range made {
					if d.Server != s.Self {
						s.HearDivision(d)
					}
				}
			}
			if stretch == 9 || stretch == 39 {
				wantShares(t, records, slices.Repeat([]float64{(10 + 6 + 30 + 3) / float64(len(servers))}, len(servers))...)
				if len(made) != 2 {
					t.Errorf("%d divisions are made of two partitions", len(made))
				}
			}
		}
	}
}
