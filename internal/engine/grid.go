package engine

import (
	"hash/fnv"

	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// Grid is an inventory, with what is slow to derive from it. It is immutable.
type Grid struct {
	Catalog       *query.Catalog
	digests       []uint64
	stations      map[string]int32
	streamingCost float64
}

// emptyDigest is that of a station which the inventory does not name.
const emptyDigest = 1

// NewGrid takes time in proportion to the inventory's size.
func NewGrid(catalog *query.Catalog) *Grid {
	inv := catalog.Inventory()
	g := &Grid{Catalog: catalog, digests: make([]uint64, len(inv.Stations)), stations: make(map[string]int32, len(inv.Stations))}
	var encoded []byte
	for n, station := range inv.Stations {
		digest := fnv.New64a()
		for i := station.First; i < station.End; i++ {
			sensor := &inv.Sensors[i]
			spec := sensor.Spec()
			encoded, _ = spec.MarshalMsg(encoded[:0]) // appending to a slice cannot fail
			_, _ = digest.Write(encoded)
			g.streamingCost += sensor.StreamingCost()
		}
		g.digests[n], g.stations[station.Name] = max(digest.Sum64(), emptyDigest+1), int32(n)
	}
	return g
}

func (g *Grid) roster(station int32) *wire.Roster {
	inv := g.Catalog.Inventory()
	roster := &wire.Roster{Digest: g.digests[station]}
	for i := inv.Stations[station].First; i < inv.Stations[station].End; i++ {
		roster.Sensors = append(roster.Sensors, inv.Sensors[i].Spec())
	}
	return roster
}
