package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestStationOfALostPartitionAsksTheSiteWhereItBelongs(t *testing.T) {
	for _, home := range []uint64{7, 8} {
		y, asked := redirectedYard(), false
		y.from(7, 0, wire.Order{Station: "s", Incarnation: firstIncarnation + 1})
		for range 200 {
			y.sent, y.sentOn = nil, nil
			y.pass(100 * time.Millisecond)
			for i, up := range slices.Clone(y.sent) {
				if up.Partition != wire.SitePartition {
					continue
				}
				if y.from(up.Partition, y.sentOn[i]); len(up.Frames) > 0 {
					asked = true
					y.from(up.Partition, y.sentOn[i], wire.Order{Station: "s", Unlisted: true, Redirected: true, Home: home})
				}
			}
		}
		if at := y.routeOf[0].partition; !asked || at != home || y.stations[0].welcomed != (home == 7) {
			t.Errorf("it belongs to %d and is at %d; asked: %v, welcomed: %v", home, at, asked, y.stations[0].welcomed)
		}
	}
}
