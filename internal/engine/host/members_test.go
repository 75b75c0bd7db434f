package host

import (
	"testing"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/engine/replica"
)

func TestIdentityRisesWithEachStartAndEachSeat(t *testing.T) {
	var last replica.Identity
	for i, c := range []struct{ start, seated uint64 }{{5, 1}, {6, 1}, {6, 7}, {7, 7}, {7, 900}} {
		self := replica.Identity{Server: 1, Start: c.start}
		m := partitionMembers(replica.Members{Self: self, Starts: []replica.Identity{self}}, &placement.Replicas{
			Founded: 1, Changed: c.seated, Founders: []placement.Founder{{Server: 1, Start: 5}}, Seats: []placement.Seat{{Server: 1, Since: c.seated}},
		})
		if m.Self.Start <= last.Start || m.Founder != (i == 0) {
			t.Errorf("%+v gave %+v after %+v", c, m, last)
		}
		last = m.Self
	}
}
