package shaped

import (
	"math"
	"testing"
	"time"
)

func TestGuessesThatBeganTogetherAreRenewedOverManySeconds(t *testing.T) {
	const size = 30_000
	s, all := newSite(t, size), set(0, size)
	renewed, most := map[int32]bool{}, 0
	for second := range int64(30) {
		s.now = s.now.Add(time.Second)
		for i := range s.store.Sensors {
			s.store.Sensors[i].Profile.Young, s.store.Sensors[i].LatestSample = !renewed[int32(i)], second
		}
		s.Asked(s.now, least, all, 1, time.Second)
		s.Work(s.now, math.MaxInt32)
		before := len(renewed)
		for range 10 {
			for _, sensor := range s.Renewals(s.now) {
				renewed[sensor] = true
			}
		}
		most = max(most, len(renewed)-before)
	}
	if len(renewed) != size || most > size/4 {
		t.Errorf("%d of %d were renewed, %d of them in one second", len(renewed), size, most)
	}
}
